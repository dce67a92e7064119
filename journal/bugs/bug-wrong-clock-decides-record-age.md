# A wrong clock or idle time decided whether a record was valid

An independent, model-run test of clocks found the first two cases, and reproduced the third.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one coordinator down and one ten years ahead, a record of 2036 was billed. | Without a majority, the latest clock gave the limit on future times. | The last agreed time, advanced by the monotonic clock, gives it. Without one, input that only the latest clock makes valid waits under `clocks_disagree`, which costs availability until a clock is corrected. | `PlanClockTest`, `BatchTimeRulesTest` |
| After idle time and an outage, a record was `record_too_old`. | The arrival time advanced by the running time since the last batch, including the idle time before the outage. | It advances from the last allocation, even an empty one. | `regressions/outage_after_idle_time_ages_records.py` |

**Not fixed:** if every node starts with the same wrong clock, current records are rejected. The first site's input then equals that of a site with a wrong clock, which must be rejected, so no rule can treat both rightly. The rejects can be corrected, now also in a job with windows. Deferring input once most sites agree was not chosen: three site ids with future times would then stop a quiet cluster's billing.

The leader now raises `site_clocks_ahead` once most sampled sites, and at least three, are in the future (`SiteClocksTest`). That costs the decoding of up to 16 blocks' runs per batch. The alarm follows the first rejects, so `known-bugs/equal_wrong_clocks_reject_records.py` still fails.
Clocks that are equally ahead raise no alarm, because the input then equals a backfill.

An independent, model-run trial raised the alarm with 40 of 1,000 sites, because the sample was the first runs of the first blocks. It is now the 64 sites with the lowest hashes, from blocks at a stride whose offset rotates.
That costs one hash for each decoded run. All four cases of `SiteClocksTest.sampleDoesNotDependOnTheOrderOfSites` failed without it: two raised the alarm for a minority, and two missed a majority.
