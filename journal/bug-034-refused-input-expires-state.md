# State expired and streams became idle while input was refused

Independent, model-run tests stopped one of two failure domains, or filled the workers' disks, for over a minute. When the sites then delivered their kept records, about 65 were `late`, and totals with `restartAfter` had restarted.

The remaining workers reported no backlog, so expiry time ran although no site could deliver anything.

Each report now says whether its worker refuses input, and expiry time runs only while workers of enough domains for an acknowledgement accept it. That includes `state_memory_full`: time alone no longer frees memory during that alarm, because the keys' records may be waiting at the sites. It also includes overload, in which the simulator showed expiry time running at full speed while input waited for the admission rate. A limit on a single site does not stop expiry time, since one faulty site could then fill the memory.

Tests: the two `stopsExpiryTime` cases of `UnreportedInputTest`, and that of `AdmissionTest`. The first two passed without the fix while the cluster had input at the fault, because a block with one copy already counts as a backlog.
