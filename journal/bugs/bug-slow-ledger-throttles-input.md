# A slow ledger throttled the input of idle nodes

**Found by** a model-run test of slow disks.

**How it showed.** With 0.7 s per sync of the ledger, 400,000 records/s were limited to 30,000, and no alarm appeared in 90 s.

**Cause.** The controller took every late batch for overload. A lower rate does not shorten a fixed latency, so the rate fell to `min_admission_rate`. The alarm required a long backlog and an uninterrupted limit for a minute.

**Fix.** `LedgerLatencyMeter` measures how long the oldest batch waits once every partition has applied it, and the leader allows a backlog of four times that. Only batches that the minimum rate admits raise the estimate, so a ledger that is slow because of its load still limits input.
A first attempt started that time at the report that showed the batch applied. Reports come about once a second, so the limit returned on real processes; the workers' own times are used instead.
The alarm now also appears if workers have made senders wait for a minute, with no pause of 10 s.

**Cost.** The limit still falls until three small batches are published, also after a change of leader. With such a ledger, more acknowledged records await publication.

**Tests.** `AdmissionTest.liftsLimitIfLedgerLatencyIsIndependentOfBatchSize`, `LedgerLatencyMeterTest` and `LeaderBatchesTest.raisesAlarmIfSendersWaitForALimitThatKeepsTheBacklogShort`.
