# A spool sent to its former cluster

An independent, model-run test of the clients moved an agent from a test cluster to a production cluster that was down. The spool restored the test cluster's workers, sent the records there and deleted them.

The state, now in format 3, stores the configured receivers with the learned list. The list is dropped when they change, unless it contains all of the new ones. A spool of format 2 behind a load balancer therefore forgets its list once.

`SpoolTest.forgetsLearnedWorkersWhenConfiguredReceiversChange` shows it.

A running client, in Java or Python, also sent to another cluster that had taken over a learned address. Both now ask for protocol version 3, and use a learned address only for the cluster that a configured receiver last named. That costs a refused hello at a worker of an earlier release. A spool does not store that id, so a restarted client needs `withClusterId` or TLS until a configured receiver has answered. See `SiteClientTest.sendsNothingToAnotherClusterAtALearnedAddress`.
