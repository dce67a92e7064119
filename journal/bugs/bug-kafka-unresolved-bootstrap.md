# The Kafka source ended while its bootstrap name did not resolve

A model-run test removed the name from the hosts file of a running source, and recreated its topic. The source exited with "No resolvable bootstrap urls".

Each new consumer resolves the name in its constructor, whose exception is not retriable; an outage of Kafka starts new consumers too. The source now retries. At its start, such a name is still an error.

`KafkaOffsetsIT.outlastsABootstrapNameThatStopsResolving` shows it.
