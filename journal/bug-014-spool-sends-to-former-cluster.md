# A spool sent to its former cluster

An independent, model-run test of the clients moved an agent from a test cluster to a production cluster that was down. The spool restored the test cluster's workers, sent the records there and deleted them.

The state, now in format 3, stores the configured receivers with the learned list. The list is dropped when they change, unless it contains all of the new ones. A spool of format 2 behind a load balancer therefore forgets its list once. A running client still trusts whichever cluster answers at a learned address.

`SpoolTest.forgetsLearnedWorkersWhenConfiguredReceiversChange` shows it.
