# A spool did not report lost state or a truncated file

Independent, model-run tests found two silent losses.

A drained spool without its state files looked new, so its agent started at 0. The loss was reported only if a log still had an entry. The state is now written before the refused log is created, so that log's file proves an earlier state. `findCursor` throws until a `flush` has reported the loss, because an agent reads the cursor first.

A file that was truncated at a power loss went unnoticed, because its length in the state was not synced. Now it is, before a send completes. That costs a second sync for each group of sends.

`SpoolAccidentTest.refusesCursorOfDrainedSpoolWithoutStateUntilFlushHasThrown` and `SpoolTest.reportsFileThatDisappearsAtPowerLoss` show it.
