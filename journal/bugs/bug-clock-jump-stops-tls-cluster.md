# A jump of the coordinators' clocks stopped a TLS cluster

Found by an independent, model-run test of the fixes for clocks. After a jump of 40 days back, the coordinators refused every new connection, so `cluster status` showed no alarm, and a restarted ledger node stopped billing.

**Cause.** Certificates were validated against the wall clock alone.

**Fix.** `CertificateClock` also keeps a time that follows the monotonic clock, and a certificate may be valid by either. That time adopts a step after an hour, so that a corrected clock takes effect, but never a time at which the node's own certificate is invalid.

**Cost.** After a clock is corrected forwards, a certificate that expired in the skipped interval works for another hour. A node still does not start with a clock outside its certificate's validity.

**Tests.** `TlsSessionTest`, and `regressions/clock_jump_stops_tls_cluster.py`, which failed before the fix.

**One failure under load.** At load average 150 on 32 cores, the script once saw no alarm within its 20 s, although the leader had logged it at once. At that load one `cluster status` took 4 to 5 s, and it waits only 2 s for a TLS answer.
That run kept no output. But `cluster status` alone, on one CPU beside six busy loops, reported "no response within 2000 ms" for every coordinator of a healthy cluster in one of two calls: the timeout includes the command's own wait for a CPU. That is not fixed; the command then says that the alarms are unknown.
The script took that for a missing alarm. It now requires the alarm within the same 20 s on new TLS connections of its own, and then in `cluster status`, which it repeats only after such a timeout. Release 0.4.0 fails both checks.
