# `tally kafka` could not start with OAUTHBEARER

An independent, model-run test of the clients followed the documented setup, and got a `NoClassDefFoundError`.

Kafka's login handler needs jose4j, which its POM does not declare. The connector now depends on it, and only `tally kafka` has it on its class path.

`KafkaIT.hasTheLibrariesOfTheOAuthLogin` shows it.
