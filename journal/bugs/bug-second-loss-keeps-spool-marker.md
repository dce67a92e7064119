# A spool confirmed records that a second loss of the same disks had destroyed

**Found by** an independent, model-run trial of the fixes, at 98b8f0a2. Commit b735cbbb caused it.

**How it showed.** Two workers lost their disks, a new spool sent 100 records under reused ids during the repair, and the same disks were lost again. `awaitPublication` returned, and the records were in no total and no reject.

**Cause.** A possible loss covers all records until its repair, so the second loss was not logged, and the loss marker stayed. The spool had learned that marker at its first connection.

**Fix.** No site learns the marker before the repair has ended. A probe is answered only then, and other polls omit the marker until the loss is dismissed, which a new leader knows from the log.

**Test.** `regressions/second_loss_keeps_spool_marker.py` failed twice without the fix.

**Cost.** Confirmations of ids that a program chose wait for the repair. A spool that is created before the dismissal may resend its records once without need.
