# A reject of an abandoned 0.1 batch was corrected twice

A model-run review suspected it. Release 0.1 rejected and exported a record, and after the upgrade a fork abandoned that batch. The old export left the replanned reject open, and the next export billed it again: 1,000 bytes for 500.

A correction's id depends on the plan version of its reject's batch.

The ledger now closes a reject by either id, unless two streams [share the older one](bug-shared-correction-ids.md). `send` asks the leader for each row's other id, and refuses the file if one is accepted. Keeping the older id instead would need a list of the abandoned rejects in every checkpoint of the audit trail.

Two exports from both sides of such a fork are still both billed if the second goes through `POST /v1/records`, or is sent while no leader answers or before the first is planned.

`AuditStateTest.closesReplannedRejectByItsCorrectionIdOfVersionOne` and `CorrectionCheckTest` show it.
