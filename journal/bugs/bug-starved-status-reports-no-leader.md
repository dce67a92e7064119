# A `cluster status` that waits for a CPU reports no leader

**Found.** A model's analysis of a failure of `regressions/clock_jump_stops_tls_cluster.py` on a loaded machine.

**Symptom.** A command that got no CPU for 3 s printed `Leader: none`, although the coordinator had answered at once.

**Cause.** `NodeHttpClient.startQuery` ends a query after 1 s of elapsed time, or 2 s with TLS. That includes the command's own wait for a CPU.

**Why it is open.** The sockets' timeouts alone would exclude that wait, but bound neither a name lookup nor a slow response, and the manual promises the limit. A timer that counts its own wake-ups would pass the script, but a sleeping thread gets a CPU long before a busy one. Neither was built.

**Test.** `known-bugs/starved_status_reports_no_leader.py` is expected to fail, and passes with `--control`. It imitates the wait with SIGSTOP.
