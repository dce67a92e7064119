# A closed period's totals lacked acknowledged records

**Found by** a model-run review of the manual, which admitted it, and then reproduced on real processes.

**How it showed.** With a backlog of 60 acknowledged records behind a stopped ledger node, `period close` made a total of 3 final. The other 57 became adjustments for the next invoice.

**Cause.** A command enters the next batch, while input waits for its turn.

**Fix.** The command first waits until the leader's planning delay is shorter than the time since the command began, as `send --assign-ids` does (`EarlierInput`). If that takes longer than `--timeout`, it closes nothing. The hold after `resolve-fork` is [a case of its own](bug-close-during-hold.md).

An independent, model-run test of this fix showed that the wait never ends if the backlog needs the memory that the close would free. The error therefore names `--skip-pending`.

**Cost.** A close takes two or three batch intervals longer, and fails while workers of two failure domains are silent.

**Test.** `PeriodTotalsIT.closeIncludesEveryAcknowledgedRecord`.

## Unreported input

An independent, model-run check of storage paused one holder of 100 unplanned records, and emptied the other's disk. The close succeeded during `input_unreported`, and the records became adjustments.
It had used the delay that is meant for `send`, which trusts a restarted worker's disk. It now uses the one of `/v1/history`, and so waits whenever the watermark does. That includes a harmless restart beside a dead worker whose [fence](bug-restart-beside-dead-worker.md) was not complete, which the leader cannot tell from a loss.
The test is `JobClientTest.waitsForUnreportedInputBeforeAClose`.
