# A reject of an abandoned 0.1 batch was corrected twice

A model-run review suspected it. Release 0.1 rejected and exported a record, and after the upgrade a fork abandoned that batch. The old export left the replanned reject open, and the next export billed it again: 1,000 bytes for 500.

A correction's id depends on the plan version of its reject's batch.

The ledger now closes a reject by either id, unless two streams [share the older one](bug-shared-correction-ids.md). `send` asks the leader for each row's other id, and refuses the file if one is accepted. Keeping the older id instead would need a list of the abandoned rejects in every checkpoint of the audit trail.

That left both billed if the second went through `POST /v1/records`, or was sent without a leader or before the first was planned. The plan now decides: it rejects a correction as `repeated_correction` if the index has the other id.
The older id cannot be inverted, so a plan with corrections reads the index intervals of their sites once. In an independent, model-run test, ordinary records were visible after 0.7-1.0 s, and corrections after 1.1-2.0 s with 5 million streams and 1.7-2.9 s with 15 million (one run each, C1 only, on a loaded machine). A stored map from one id to the other would have grown for ever, and missed earlier corrections.
Where two streams share the older id, a valid correction can be rejected too; `--bill-anyway` bills it.

`AuditStateTest.closesReplannedRejectByItsCorrectionIdOfVersionOne`, `CorrectionCheckTest`, `PlanBuilderTest` and `ForkIT.billsOnlyTheFirstCorrectionOfARejectWithTwoCorrectionIds` show it.
