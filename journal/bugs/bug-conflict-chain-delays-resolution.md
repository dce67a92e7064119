# A chain of conflicts delays a resolution

An independent, model-run test sent 80 requests that each reused the last id of the previous one. After a fork they took 80 batches, with exact totals, because a deferred block is freed only once its original is in a plan.

This is open (`regressions/conflict_chain.py`), and no fix was tried. A limit on the chain would discard the remaining blocks, whose usage would then follow the repeated commands: a wrong total instead of a delay.
Freeing a whole chain at once needs a planner that keeps its order across segments and batch limits.
