# A slow name server stalled publication

**Found by** an independent, model-run test based on public bug reports of other systems.

**How it showed.** When a machine was lost together with the first of two name servers, publication stalled for 9 to 10 s instead of 1.2 s.

**Cause.** Every new connection waited for a lookup, and all lookups shared one thread.

**Fix.** A connection uses the host's last known address, which another thread refreshes.

**Cost.** After a host's address has changed, one more attempt goes to the old one. A node's first connection to a host still waits.

**Test.** `AddressCacheTest`.
