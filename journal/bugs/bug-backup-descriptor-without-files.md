# A backup's descriptor can exist without its files (open)

A model-run test of another fix found it: seed 4 of `BilledRecordsTest` fails at f08619e76. The export chose a backup whose descriptor existed, and one of whose checkpoint files was missing.

**Cause.** Not confirmed. By reading, a deposed leader writes its descriptor after its successor has deleted that backup's files as obsolete.

The seed passes at 682ec6525, probably only because other commits changed its timing. No fix was attempted, and no test of the current code shows it.
