# The cluster did not know how far Kafka was read

Found by an independent, model-run test of the connectors. A reset past deleted messages raised no alarm without the state directory. Expired offsets filled the reject budget with unverified duplicates.
`adopt --replaces` skipped the records of a limited site, and believed a wrong offset.

**Cause.** Confirmed positions were stored only as Kafka's offsets.

**Fix.** `PositionLog` copies each group's confirmed positions to the source registry, with a checksum of the last value. It takes them before the commit, so they are logged while Kafka is down.
A group without an offset resumes there, and a reset is compared with them. `MirrorCheck` refuses end offsets other than the confirmed ones, and a mirror whose preceding message differs.
Release 0.4 stores and ignores these entries, so they need no feature level.

**Tests.** `OffsetAuditorTest`, `MirrorCheckTest`, `regressions/wrong_mirror_offset_is_believed.py`.

**Cost.** One registry update every 2 s for each source that advances. A failover from a lost original, or to a mirror that lags, needs `--skip-verification`.

## A resumed source disabled the mirror check

Another independent, model-run test killed a source between its commit and its position log, and ran `--until-caught-up`. `adopt --replaces` then accepted a wrong offset: 220 billed records for 200. A commit of release 0.4 did the same.

**Cause.** Kafka's commit has no value checksum, and a run without lag exited before a consumer read the last message again. `MirrorCheck` skipped a partition without a checksum.

**Fix.** That run already reads the last message to verify the commit, and now logs the commit with its checksum. A queued entry keeps its checksum, as a logged one does. `MirrorCheck` refuses a billed partition without one.

**Tests.** `MirrorCheckTest`, `regressions/resumed_source_disables_mirror_check.py`.

**Cost.** If a partition's last billed message has expired, or its offset was reset, the move needs `--skip-verification`.
