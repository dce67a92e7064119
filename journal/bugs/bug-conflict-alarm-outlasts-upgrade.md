# The alarm of a checksum conflict outlasted the corrected job

Found by an independent, model-run test of the documented limits. After one conflict in a batch that was published, `checksum_conflict` stayed although the job was upgraded.

A shard forgot a conflict only when it discarded commits or restarted. It now also forgets it when it publishes a job version that starts after the batch whose outputs differed.

`ContractTest.conflictEndsWhenALaterJobVersionIsPublished` shows it.
