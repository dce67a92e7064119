# The simulator expected `add-ledger` to succeed while no primary answered

Seed 430 of `RandomRunTest` failed at 311fc794. It added a ledger node while one had been off for 8 s and the other had just restarted on an empty disk. The leader refused, and advised starting the nodes.

That refusal is intended, so the test was wrong: `Resizer` took every refusal for a failure. It now repeats the request after this one refusal, and only if every other ledger node is stopped at that moment, or started less than 5 s before.
The addition must still complete before the run ends. The seed, the faults and the timeouts are unchanged, and so is the product.

The first replacement tolerated the refusal throughout an addition if any ledger node was stopped when it began. A second, model-run reader agreed that the test was wrong, but found that replacement weaker than necessary.

A third, model-run reader compared the present rule with both earlier ones, and accepted it. It differs from 311fc794 only in that one refusal, whose cause the simulator checks itself, so a refusal beside a node that has run for 5 s still fails the seed.
The leader would also refuse, rightly, while every primary is paused or cut off, or while only a node without a shard runs. A seed that reaches such a state fails; none is known.
