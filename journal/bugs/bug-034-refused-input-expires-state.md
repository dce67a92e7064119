# State expired and streams became idle while input was refused

Independent, model-run tests stopped one of two failure domains, or filled the workers' disks, for over a minute. When the sites then delivered their kept records, about 65 were `late`, and totals with `restartAfter` had restarted.

The remaining workers reported no backlog, so expiry time ran although no site could deliver anything.

Each report now says whether its worker refuses input, and expiry time runs only while workers of enough domains for an acknowledgement accept it. That includes `state_memory_full`: once it has refused input, time alone no longer frees memory, because the keys' records may be waiting at the sites. It also includes overload, in which the simulator showed expiry time running at full speed while input waited for the admission rate.

That fix exempted the limits of a single site. A site that waited 30 s for its limit on new streams then had its count of 120 restarted, and an independent, model-run test of the core got `late` records from the reject budget. Workers now report such a deferral until 5 s after its retry is due, and expiry time stops. Keys do not belong to sites, so it stops for all: other sites' sessions last longer. A faulty site must not fill the memory, so the stop ends after `watermark_max_lag` or at a memory alarm. That site's state can still expire then.

A model-run check then showed that one request with a `Retry-After` of 1,437 s stopped expiry although its site never returned. A limited site is now told to retry within 10 s, as the Java client did anyway, so the stop ends at most 15 s after its last attempt. That costs more retries. `SiteServerTest` checks the delay.

After that bound, the waiting site's count of 60 still restarted. Plans now name the sites that wait while expiry time runs (`WaitingSites`). Their records see the keys as of the start of that wait, and other records as of now. The count then reached 61 (`WaitingSiteExpiryTest`, `WaitingSitesTest`). Meanwhile no expired key leaves the memory, [within a limit](bug-waiting-site-affects-others.md), and the shuffle carries site ids.

**Still open** (the former script `limited_site_shifts_expiry.py`). Up to the bound, a site that keeps retrying prolongs the others' sessions. After it, another site's record restarts a key for which the waiting site may hold records. No rule is right for both: whether a key was idle depends on records that the cluster has not seen, and holding the other sites' records would let one site stop all billing. A prolonged session counts every record, so it is preferred up to the bound. At `state_memory_low` the keys leave, for the same reason. Rejecting the site's records then was not built: a key that has left looks like a new one, so each new session would be rejected, and those rejects would limit the site again.

Tests: `RejectBudgetTest.stopsExpiryTimeWhileASiteIsRefused`, the two `stopsExpiryTime` cases of `UnreportedInputTest`, and that of `AdmissionTest`. Those of `UnreportedInputTest` passed without the fix while the cluster had input at the fault, because a block with one copy already counts as a backlog.
