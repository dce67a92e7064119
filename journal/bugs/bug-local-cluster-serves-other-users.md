# Every user of the machine could read totals and send records on a local cluster

An independent, model-run test of the security promises read all totals as another user, changed the source registry, and took the id of a real record, which then became a conflict.

Without TLS, every peer had every right but the administrator's. A node now looks up the owner of the peer's socket in `/proc/net/tcp` and `tcp6`, and serves root and its own user.
Other users may monitor, and need the secret for other HTTP requests. The site port refuses them. A closed socket shows user 0 and inode 0 whoever opened it, so such a row is ignored.

| Rejected | Why |
|---|---|
| A token on the HTTP and site ports | It breaks every program of the cluster's owner, the README's `curl` too, and changes the site protocol. |
| One `sock_diag` query per connection | It is exact and fast, but Java 17 cannot open a netlink socket by itself. It was [adopted later](bug-peer-check-stalls-large-local-cluster.md), through JNA. |

Cost: the kernel walks its whole hash table for each read. `cat` took 35 ms for both tables on a busy machine with 125 GB. The first protected request of each connection to a local cluster waits for such a read.
One read serves all waiting connections, on a thread of its own. Clusters with TLS are unaffected. Senders that run as another user must move to TLS.
Tests: `regressions/local_cluster_serves_other_users.py`, `regressions/site_port_refuses_other_users.py` and `SocketOwnersTest`.
