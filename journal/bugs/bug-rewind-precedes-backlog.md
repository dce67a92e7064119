# A rewind's duplicates were planned before other sites' input

**Found by** a model-run reading of the change that plans a windowed backlog's old blocks first.

**How it showed.** With real processes, a site sent 30,000 records during a ledger outage, and another then resent 100,000 old ones. All duplicates were published before the first site was fully billed. Release 0.2 kept the order.

**Cause.** The watermark waited for the event times of duplicates, so their blocks had priority.

**Fix.** In such a backlog, a run whose ids are all in the index no longer counts toward its block's event time. That costs up to 45,000 lookups per allocation. Duplicates that these have not reached yet, or that were found by a scan near the limit on state, still come first.

**Tests.** `BacklogGuardTest.plansOldDuplicatesAfterEarlierInput` and `prioritizesOldBlockThatIsOnlyPartlyDuplicate`.
