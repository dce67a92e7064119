# One sender holds the watermark, or stops all expiry

An independent, model-run test of clocks and windows found both cases. They are open.

| Symptom | Cause | Failed attempt |
|---|---|---|
| An interrupted `send` holds the watermark until it is repeated or released (`known-bugs/interrupted_send_holds_watermark.py`). | A hold has no timeout. | A hold without progress for `watermark_max_lag`, and at least a minute, stopped counting. The watermark advanced, but the repeated send then had 999,999 of its 1,000,000 rows rejected as `late`. |
| While a limit defers one site, another site's idle session does not restart. | The deferral stops the expiry of every key. | Without that pause, the deferred site's own session restarted, and `regressions/limited_site_keeps_sessions.py` failed with 1 record for 62. |

Both attempts replace a delay that has an alarm with wrong totals, and were not kept. A timeout of holds needs the remaining rows to count in adjustment rows without a correction. Expiry for each site was built earlier, and [caused other bugs](bug-waiting-site-affects-others.md). Expiry by event time is not affected.

## Why no fix keeps the totals right

The cluster cannot tell a sender that is gone from one that returns. A closed window's row is final and is promised to hold every row of a held file, so any timeout that closes it is wrong if the sender returns later.
Adjustment rows would bill those records, but the final row would still lack them. `tally time release` is the operator's statement that this is acceptable.

Likewise, a deferred request's keys are unknown, since it may be the first of many that its site holds. If such a record belongs to an idle key, that key must not have expired; if none does, it must have.
The row of the next record of that key is published before the cluster can know which. Deferring that record too would let one limited site stop the billing of the others.
