# Kafka topics are registered, with admitted offsets

## The problem

A record without an id gets one from its topic id and offset. A mirror has other ids, so reading it bills everything again. Release 0.3 inferred a mirror from commits, a state file and marker ids.
Seven known issues remained ([the cases](bugs/bug-kafka-renamed-mirror.md)): copies were billed at 300 for 200 and 500 for 300, new topics were refused as mirrors, and a second decoder for release 0.1 had to ask the leader about each invalid message.

## Options

| Option | Result |
|---|---|
| More markers | Each fix had a counterexample: an unrelated topic and a mirror look the same. |
| Log every group's position | Not built. Reading again is already idempotent, and it would add two log entries a second for each consumer. |
| Adopt automatically from a valid commit | Fails at a failback whose move preceded the upgrade: the original's old commit is valid. |
| Adopt a recreated topic automatically | Fails if the topic is refilled from its mirror. Records with their own ids still need no step. |
| End the original at whatever is billed when `adopt` runs | A source that still runs bills further messages after the operator chose the mirror's offsets. |
| **Log admitted intervals; the operator states both ends; the planner enforces them** | Chosen. The update applies only if no plan has accepted an offset past the stated end. |

An entry records whether the topic is adopted. Otherwise a start with `--missing-ids=stop` would register a mirror, and a restart with `offset` would bill it.
One revision key serializes all changes, so two first sources cannot both register. A partition has one stream for each leader epoch, so the condition covers a range of streams.
It starts at the latest known epoch, because an earlier one may have higher offsets that were truncated.

`TopicRegistryTest` runs a concurrent source or command before each call to the store. `KafkaIntervalsTest` opens and closes intervals in the simulator under random faults, while a site ignores them.

The manual first called `received_end_offset` the first unbilled message. That is wrong for a partition that has been idle since a move: a second move billed 1,400 records for 1,100 messages.
`status` now prints `first_unbilled_offset`, and `adopt` refuses an earlier end offset unless the topic replaces itself.

What stays the operator's responsibility: the mirror's offset of the first unbilled message.
`send` still refuses to correct a reject of release 0.1 whose lines have arrived, because a group of release 0.2 or 0.3 may have billed them before the upgrade.

## Replaced tests

| Before | Now |
|---|---|
| `KafkaClusterMarkersTest`; the mirror cases of `OffsetAuditorTest` | `TopicRegistryTest`, with the three expected failures under their old names |
| `KafkaOffsetsIT.refusesAMirrorAndAFailbackWithoutTheStateDirectory` | `KafkaMirrorIT`: the same totals of 3, 5 and 6, and the original's source keeps running |
| `OffsetAuditorTest.returnsToAnOffsetThatTheOperatorSetUnderVersion2` | `KafkaAdoptionIT.billsNoCopyAfterAnOffsetOfVersion2HasExpired` |
| The cases of release 0.1 in `FrameEncoderTest`; `Version1CorrectionsTest`; `SiteCorrectionCounterTest` | `KafkaAdoptionIT.decodesNoMessageThatRelease01HasRead`, `CommittedStartTest` |
| `FrameEncoderTest.encodesAnInvalidMessageWithoutALeader` | `KafkaMessagesIT.sendsInvalidAndPrefixedMessagesWithoutALeader` |
| Two tests of `KafkaIT` with a site's credential | `KafkaConfigurationIT.refusesASiteCredentialAtTheStartAndUsesTheGatewayCredential` |
| The other tests of `KafkaIT`, `KafkaOffsetsIT` and `KafkaLogDamageIT` | The same triggers and totals, in smaller classes, after `tally kafka adopt --from-beginning` |
