# A restart resent acknowledged frames

An independent, model-run test closed a client without `flush` and started it after the originals were gone. The 5,000 billed records of its active file became `unverified_duplicate` rejects, because recovery read each file from its start.

The state now has each file's acknowledged prefix, and recovery skips it. It is written after each acknowledgement and synced with the next send, so only a power loss or a stop at that moment resends any.

`SpoolTest.resendsNoAcknowledgedFrameAfterRestart` shows it.
