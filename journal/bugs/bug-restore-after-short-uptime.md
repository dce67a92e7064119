# A restore after a second of uptime raises no possible loss

**Open.** Found by a model that wrote a strict test for [an outdated script](../outdated-regression-scripts.md#the-seven-weaker-copies).

**How it shows.** A cluster is stopped, copied with `cp -a` and started. About a second later its coordinator fails, and the workers acknowledge 100 more records. The operator exports those, restores the coordinator and the workers, and runs `resolve-fork`.
No `input_possibly_lost` is raised, so nothing holds event time, and all 100 exported records are `late`. With 10 s of uptime, the alarm is raised and all are billed.

**Probable cause,** from reading the code. The log has no directory version from after that start yet. The workers detect that they are copies, but `StartVerifier` excuses that because the coordinator's log is a copy too, although the fork shows that the ledger is not.

**Possible fix,** not tried. Count a copied worker as having lost data once a fork is found.

**Test.** `known-bugs/restore_after_short_uptime_makes_export_late.py` failed in three of four runs.
