# `add-ledger` does not return on an idle cluster with stages (open)

A rerun of all scripts of earlier independent, model-run tests found it at f754b7ae: the set-up of one script timed out in five of five runs. No alarm is raised.
Release 0.4.0 passes, and so does `usage-totals`, so one of the fixes after 0.4.0 caused it. The cause is not known, and no fix has been tried.
The first suspects are the changes to shard moves and to the workers' bootstrap images. Test: `known-bugs/add_ledger_hangs_with_stages.py`.
