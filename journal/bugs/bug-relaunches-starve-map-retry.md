# Restarted attempts kept a map task from being retried

The simulator found it with seed 961070: after a replan for poison records, two partitions waited for ever for the map output of a batch that they replayed.

The leader repeats map tasks after a timeout, which ran from the batch's latest launch. Two other partitions failed on a poison record in a later batch and were restarted every few seconds. Each restart launched the awaited batch again, for the new attempt only, and so restarted the timeout. Publication never reached the poison record's batch, so the failures did not end either.

A launch for new attempts now leaves the timeout running while an earlier target waits for the batch. Meanwhile only a new maximum of the received ranges counts as progress, since each new attempt raises and lowers that count. The cost is at most an early retry.

`MapPolicyTest` shows it ("launch for a new attempt does not restart the timeout").
