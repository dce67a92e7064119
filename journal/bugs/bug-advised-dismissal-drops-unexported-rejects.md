# The advised dismissal also dismissed rejects that nobody had exported

An independent, model-run test that followed the alarms' advice found it. Of 7,000 rejects, 1,000 were published between the export and the dismissal, and were then in no total, file or list.

Three alarms, a note of `ledger rejects` and the manual's example gave `ledger dismiss` without `--to-batch`.

All of them now have that option, and `ledger rejects` prints its value. The option stays optional, because the manual of 0.4.0 shows the command without it.

`RejectReportTest.advisesOnlyDismissalsThatEndAtTheExportedBatch` shows it. The fix costs nothing.
