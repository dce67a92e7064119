# A spool sent to its former cluster

An independent, model-run test of the clients moved an agent from a test cluster to a production cluster that was down. The spool restored the test cluster's workers, sent the records there and deleted them.

The state, now in format 3, stores the configured receivers with the learned list. The list is dropped when they change, unless it contains all of the new ones and its cluster's id is known.

`SpoolTest.forgetsLearnedWorkersWhenConfiguredReceiversChange` shows it.

A running client, in Java or Python, also sent to another cluster that had taken over a learned address. Both now ask for protocol version 3, and use a learned address only for the cluster that a configured receiver last named. That costs a refused hello at a worker of an earlier release. See `SiteClientTest.sendsNothingToAnotherClusterAtALearnedAddress`.

That fix left out restarts, because the spool stored the addresses without the id. In a simulator test, a restarted client whose configured receiver was down sent its frames to another cluster at a learned address. The state now ends with the id, which is restored and dropped together with the list. A configured receiver still replaces it, so a cluster that is created again at the same addresses needs no new spool. See `SpoolTest.sendsNothingToAnotherClusterAtALearnedAddressAfterRestart` and the two tests after it.

An independent, model-run check found that this made a spool of format 2 forget its list, so an upgraded site whose configured worker was down sent nothing. Such a list is now kept if it contains every configured receiver, or if TLS excludes other clusters. Otherwise it equals that of a moved agent, and is dropped. See `SpoolStoreTest.restoresTheWorkersOfAStateWithoutConfiguredReceivers`.

A welcome of protocol version 1 or 2 names no cluster, and was accepted at a learned address. Without TLS, both clients now refuse it once a configured receiver has named its cluster. The cost: during a rolling upgrade, a client of an upgraded worker fails over only to configured workers and to upgraded ones. See `SpoolTest.sendsNothingToAnotherClusterOfAnEarlierRelease`.

One case remains open: the client's own cluster has never named itself, so there is no id to compare. Refusing a learned worker then would end every failover to one in a released cluster, and during its upgrade (`reachesALearnedWorkerOfAClusterWithoutId`). By reading, the worker's list is no substitute: it follows the welcome only if the worker has one, and it changes when workers are replaced. `SpoolTest.sendsNothingToAnotherClusterWithoutAKnownClusterId` is expected to fail.
