# Damage to the metadata snapshot accumulated on every coordinator

An independent, model-run test of the cluster found it. It flipped bytes in the oldest snapshot file of one coordinator after another, with `fully_replicated` true in between. The next restart lost the metadata log on all three.

A snapshot refers to the chunks that earlier ones wrote, and only a start read them. That start then deleted the intact chunks too. The log of an idle coordinator was never read either.

After each snapshot and every two minutes, a coordinator now reads its snapshot files past the page cache, at up to 8 MiB/s, and writes the snapshot again from memory if a record is damaged.
At the same interval it takes a snapshot if any entry was applied since the last, which replaces a scrub of the log. The files of an incomplete snapshot stay until another one is durable.

`RepairTest.repairsMetadataFilesOfIdleCoordinators` shows it.
