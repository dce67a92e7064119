# A spool sent to its former cluster

An independent, model-run test of the clients moved an agent from a test cluster to a production cluster that was down. The spool restored the test cluster's workers, sent the records there and deleted them.

The state, now in format 3, stores the configured receivers with the learned list. The list is dropped when they change, unless it contains all of the new ones and its cluster's id is known. A spool of format 2 therefore forgets its list once, and keeps its records until a configured receiver answers.

`SpoolTest.forgetsLearnedWorkersWhenConfiguredReceiversChange` shows it.

A running client, in Java or Python, also sent to another cluster that had taken over a learned address. Both now ask for protocol version 3, and use a learned address only for the cluster that a configured receiver last named. That costs a refused hello at a worker of an earlier release. See `SiteClientTest.sendsNothingToAnotherClusterAtALearnedAddress`.

That fix left out restarts, because the spool stored the addresses without the id. In a simulator test, a restarted client whose configured receiver was down sent its frames to another cluster at a learned address. The state now ends with the id, which is restored and dropped together with the list. A configured receiver still replaces it, so a cluster that is created again at the same addresses needs no new spool. See `SpoolTest.sendsNothingToAnotherClusterAtALearnedAddressAfterRestart` and the two tests after it.

One case remains open. A welcome of protocol version 1 or 2 names no cluster and is accepted at a learned address, also before a restart. Without TLS, the client cannot tell another cluster's worker of an earlier release from one of its own. Refusing both would end failover to learned workers before and during a rolling upgrade; that was not tried. `SpoolTest.sendsNothingToAnotherClusterOfAnEarlierRelease` is expected to fail.
