# A tagged stream id escaped a site's limits, and invented site ids locked out new sites

Found by independent, model-run tests of data shapes and of overload.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `audit gaps` omitted a stream whose id has the tag of corrections. | The tag alone decided. | A tagged stream is omitted only if it derives from another stream of its site. | `DerivedStreamsTest` |
| Such a stream opened gaps without a limit, and passed a full reject budget. | The same. A worker cannot tell a real correction from a chosen id. | Polls carry the count of open rejects, which bounds both exemptions. | `GapRateLimiterTest`, `RefusedSiteSetTest` |
| After 200,000 invented site ids, every new site got 503. | One threshold refused all senders. | Up to two thirds of the ledger's heap, each worker still admits 60 single new sites per hour. | `GapRateLimiterTest` |

Each new test failed with its fix disabled. A first version announced the reserve even if one burst did not fit into it; `SiteTableLimitTest` showed that.
Refusing the tag was not possible, because exported corrections arrive like any other record.

**Cost.** The last two fixes need feature level 5. A query of gaps visits the streams of each site that has corrections. After a restore, a correction's stream shows gaps until a record of its original stream is accepted again.

**What remains.** A tagged stream is no sign of life, and its gaps stay hidden under site ids from 2^32, where the markers of release 0.3 are; the protocol now tells senders to draw 62 bits, but the Java client still draws 63.
`known-bugs/large_site_id_hides_gaps.py` shows the hidden gaps. `DerivedStreams` exempts those site ids so that the markers are not listed as gaps, and no other way to recognize a marker was tried.
While a sender invents site ids one per request, real sites compete with it for the reserve, and it can use the reserve up in days. No command removes site ids.
