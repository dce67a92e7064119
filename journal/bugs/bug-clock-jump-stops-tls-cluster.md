# A jump of the coordinators' clocks stopped a TLS cluster

Found by an independent, model-run test of the fixes for clocks. After a jump of 40 days back, the coordinators refused every new connection, so `cluster status` showed no alarm, and a restarted ledger node stopped billing.

**Cause.** Certificates were validated against the wall clock alone.

**Fix.** `CertificateClock` also keeps a time that follows the monotonic clock, and a certificate may be valid by either. That time adopts a step after an hour, so that a corrected clock takes effect, but never a time at which the node's own certificate is invalid.

**Cost.** After a clock is corrected forwards, a certificate that expired in the skipped interval works for another hour. A node still does not start with a clock outside its certificate's validity.

**Tests.** `TlsSessionTest`, and `regressions/clock_jump_stops_tls_cluster.py`, which failed before the fix.
