# The cluster did not know how far Kafka was read

Found by an independent, model-run test of the connectors. A reset past deleted messages raised no alarm without the state directory. Expired offsets filled the reject budget with unverified duplicates.
`adopt --replaces` skipped the records of a limited site, and believed a wrong offset.

**Cause.** Confirmed positions were stored only as Kafka's offsets.

**Fix.** `PositionLog` copies each group's confirmed positions to the source registry, with a checksum of the last value. It takes them before the commit, so they are logged while Kafka is down.
A group without an offset resumes there, and a reset is compared with them. `MirrorCheck` refuses end offsets other than the confirmed ones, and a mirror whose preceding message differs.
Release 0.4 stores and ignores these entries, so they need no feature level.

**Tests.** `OffsetAuditorTest`, `MirrorCheckTest`, `regressions/wrong_mirror_offset_is_believed.py`.

**Cost.** One registry update every 2 s for each source that advances. A failover from a lost original, or to a mirror that lags, needs `--skip-verification`.
