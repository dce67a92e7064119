# A backup's descriptor can exist without its files (open)

A model-run test of another fix found it: seed 4 of `BilledRecordsTest` fails at f08619e76. The export chose a backup whose descriptor existed, and one of whose checkpoint files was missing.

**Cause.** A deposed leader can write its descriptor after its successor has deleted that backup's files as obsolete. An expected-to-fail case of `BackupCatalogTest` shows this order; that the seed took it was not confirmed.

The seed passes at 682ec6525, probably only because other commits changed its timing. No fix was attempted.
A check before the write would leave the race, so readers and the deletion must skip a descriptor whose files a later epoch has deleted.
