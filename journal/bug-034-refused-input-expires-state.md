# State expired and streams became idle while input was refused

Independent, model-run tests stopped one of two failure domains, or filled the workers' disks, for over a minute. When the sites then delivered their kept records, about 65 were `late`, and totals with `restartAfter` had restarted.

The remaining workers reported no backlog, so expiry time ran although no site could deliver anything.

Each report now says whether its worker refuses input, and expiry time runs only while workers of enough domains for an acknowledgement accept it. That includes `state_memory_full`: once it has refused input, time alone no longer frees memory, because the keys' records may be waiting at the sites. It also includes overload, in which the simulator showed expiry time running at full speed while input waited for the admission rate.

That fix exempted the limits of a single site. A site that waited 30 s for its limit on new streams then had its count of 120 restarted, and an independent, model-run test of the core got `late` records from the reject budget. Workers now report such a deferral until 5 s after its retry is due, and expiry time stops. Keys do not belong to sites, so it stops for all: other sites' sessions last longer. A faulty site must not fill the memory, so the stop ends after `watermark_max_lag` or at a memory alarm. That site's state can still expire then.

A model-run check then showed that one request with a `Retry-After` of 1,437 s stopped expiry although its site never returned. A limited site is now told to retry within 10 s, as the Java client did anyway, so the stop ends at most 15 s after its last attempt. That costs more retries. `SiteServerTest` checks the delay.

**Still open.** A site that keeps retrying prolongs the others' sessions, and loses its own state after the bound: `known-bugs/limited_site_shifts_expiry.py`. The stop was kept because a prolonged session counts every record, whereas a restarted count or a `late` record does not. An exact rule needs the keys of the refused records, which only the job can compute.

Tests: `RejectBudgetTest.stopsExpiryTimeWhileASiteIsRefused`, the two `stopsExpiryTime` cases of `UnreportedInputTest`, and that of `AdmissionTest`. Those of `UnreportedInputTest` passed without the fix while the cluster had input at the fault, because a block with one copy already counts as a backlog.
