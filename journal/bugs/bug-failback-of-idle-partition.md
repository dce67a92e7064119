# A failback accepted a wrong offset for an idle partition

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** `adopt --replaces` took an inexact offset for a partition that had billed nothing since its own adoption: 280 or 320 of 300 messages were billed, without an alarm.

**Cause.** `MirrorCheck` skipped a partition without a last message. After a second adoption of a topic, it also compared with the last message of the first one.

**Fix.** Each adoption logs the value checksum of the message before each start offset, and `MirrorCheck` uses it while the partition is idle. A partition without any checksum is refused as unverifiable, unless both offsets are 0.

**Tests.** `regressions/failback_of_idle_partition_skips_messages.py` billed 280 without the fix. `MirrorCheckTest.acceptsAPartitionWithoutABilledMessage` asserted the bug; its replacement failed without the fix.

**Cost.** The field `start_checksum`, from feature level 5. `adopt` reads up to 1,000 offsets of each partition. An idle partition that was adopted below level 5, or whose previous message was deleted, needs `--skip-verification`.
