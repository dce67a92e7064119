# Ordinary conditions of Kafka stopped `tally deliver` or the source

Found by independent, model-run tests of the connectors and of the manual's assumptions.

| Condition | Cause | Fix | Test |
|---|---|---|---|
| The broker's name does not resolve | A `ConfigException` was always permanent. | It is retried once a client has accepted the properties. | `regressions/unresolvable_broker_ends_delivery.py` |
| A producer quota | Each attempt sent 10,000 events, and exceeded the transaction's timeout. | `PageSizer` starts at 256 events, and follows the commits' duration. | `PageSizerTest` |
| One stopped broker | The cursor topic had the broker's default of one replica. | It gets the event topic's replication, and an existing one with less gets a warning. | `regressions/unreplicated_cursor_topic_stops_delivery.py` |
| Tiered storage on Kafka 3.7 | The broker cancels a remote read after `fetch.max.wait.ms`. | The session after a stall waits 5 s. | `SlowLinkDetectorTest` |

**Cost.** A backlog takes six more transactions to reach full pages. The source needs 30 s to notice the stall.
