# Files and corrections were billed twice around the upgrade from 0.1

Independent, model-run tests found three causes.

A file that 0.1 had begun kept its stream only while its first rows were unchanged, so one correction billed all of it again. `send` now stores that stream under the file's name or first row, as two ids without records. `IdAssignerTest.keepsTheStreamOfVersionOneAfterACorrection` shows it. A file whose old rows change before this release first sends it is still not recognized.

`send --assign-ids` asked the id index, which lacks acknowledged records that are not planned yet. It now waits until all earlier input is planned. That costs about two batch intervals per send, and the command fails while planning stands still. `AssignedIdsIT` shows it.

An independent, model-run check found that this wait never ended with one worker down and another restarted, because it used the watermark's [distrust of restarted workers](bug-001-silent-worker-removed.md). For `send`, the leader now assumes that their disks are intact; the watermark, removals and Kafka's offsets do not. A file is therefore not recognized while it is unplanned, one copy is lost and the other is unreachable. See `UnreportedInputTest.reportsPlannedInputToSendersAfterRestartBesideStoppedWorker`.

The `tally` of 0.1 derives other ids for files and corrections, and the cluster cannot tell them from a user's. `cluster.conf` now has `format_version`, which earlier releases refuse as unknown, and `cluster start` adds it. A copy of the file without that key still lets an old `tally` bill twice. See `ClusterConfigTest.addsFormatVersionOnceAndRefusesALaterOne`.

An independent, model-run check found that a correction still billed a file again if 0.1 had sent it in two lengths: the shorter one matched, and took precedence over the stored stream. The stream that has more of the file's positions now wins. Always preferring the stored one would bill rows again when the shorter copy is sent first. See `IdAssignerTest.keepsTheLongerOfTwoVersionOneStreamsAfterACorrection`.

In that order only the first stream was stored, so a later correction still billed rows again. Every stream is now stored, and the longest is used. See `IdAssignerTest.keepsTheLongerVersionOneStreamIfTheShorterFileIsSentFirst`.

No fix is possible for a file of 0.1 that changes before this release has seen it: that release kept only a hash of the whole file and no originals, so the file equals a new one, and refusing every new file would stop plain use. `regressions/assigned_ids_of_earlier_release.py` shows it.
The old `tally` with a copied `cluster.conf` is indistinguishable too, by reading: it sends the same frames as a program with the client of 0.1. `regressions/old_command_bills_file_again.py` posts its ids, and two rows are billed twice.

The unplanned file with a lost and an unreachable copy reproduces too: `regressions/assigned_ids_of_unplanned_file.py`. Distrusting restarted workers was tried again after [fences](bug-restart-beside-dead-worker.md) were added. The wait still never ended, in all four seeds of the test above, so it stays open.
