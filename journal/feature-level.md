# One logged feature level

## Problem

Three things made an upgrade need a stop and prevented a rollback: metadata entries carried the compiled version, the handshake discarded the negotiated version, and a first start raised the directory's format.

## Decision

One number, in the logged membership, is the version of new metadata entries, the lowest protocol version that a node accepts, and the format in the directory's identity.
A node raises its identity file before it uses the level. The membership already reaches every node and its disk, so no new message was needed.

| Question | Chosen | Rejected |
|---|---|---|
| Where support is registered | In the handshake of an open connection to the leader | In the log: 1,000 restarts would log and broadcast the membership 1,000 times, and the entry of a stopped node says nothing about a later rollback |
| A new cluster's level | The base level, which `cluster start` raises at once if no node had a data directory | The leader's highest: empty coordinators that replace lost ones during an upgrade would finalize it |
| The second build in tests | A copy whose `max-feature-level.txt` is raised | A system property, which users could set |
| The API baseline | The last release's two JARs in the repository | A published artifact, which does not exist |

A node can be rolled back between the leader's check and the commit. It is then refused by name, like any later one.

## Tests

`LevelRisesOnlyWithFullSupport` checks random upgrades, rollbacks and premature finalizations. Of the first 100 seeds, 14 finalized, 15 had a refusal, and 4 refused an old release.
`OnlineChangesIT` runs two builds together. They differ only in the level, since no format of level 5 exists yet.
