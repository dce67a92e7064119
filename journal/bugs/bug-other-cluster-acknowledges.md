# Another cluster at the same addresses acknowledged records

Independent, model-run tests of the clients and of the operator's tools each found this.

A cluster was stopped, and one with another `cluster_id` ran on its ports, as two local clusters do by default. `tally send -d billing` exited with 0,
and staging billed the record. A running Kafka source sent 100 records to staging, and committed their offsets once its own cluster was back.

The site protocol did not name the cluster, so only TLS told two clusters apart.

Version 3 of the protocol adds the id to the welcome. A client with `ClientOptions.withClusterId`, which both commands set, treats a worker of
another cluster as unreachable, and names it in its last problem.

A worker of an older release names no cluster. The client accepts it, so that new senders work with released clusters, unless a worker has already named
the expected cluster. Each connection to such a worker costs one or two refused hellos.

`SiteClientTest.sendsNothingToAnotherClusterAndWaitsForItsOwn` shows it.
