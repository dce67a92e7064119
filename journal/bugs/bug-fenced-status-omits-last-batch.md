# A restarted, fenced cluster reported one published batch too few

`regressions/restore_after_total_loss.py` found it, after the fix that makes a fenced cluster refuse reads. A new leader starts from the batch before its last intent, and learns the rest by confirming the shards, which a fenced leader no longer does.
Its status now names the [last archived batch](bug-fenced-status-names-unpublished-batch.md). The same script tests it.
