# A Kafka offset says whose it is

An offset's metadata names the cluster, the Kafka cluster and a thinning list of batches, and a local file remembers what Kafka forgets; anything else is
refused, read again or reported.

## The problem

Release 0.1 believed every committed offset. Trials with Kafka 4.4 and MirrorMaker 4.1 all ended with exit code 0:

| event | result |
|---|---|
| A compacted topic | 4 of 1,003 records were billed, and 999 counted as filtered. |
| A switch to a mirror | 1,000 records without ids became 2,000. Honouring the translated offset would still have doubled 301. |
| A new cluster with the old group | 0 of 1,000 were billed. |
| An open transaction | The lag read 0 with 1,000 messages behind it. |
| A topic recreated while the source was stopped | 10 unread records vanished without an alarm. |
| An invalid record with its own id, corrected and also resent | 10,000 bytes were billed for 5,000. |

One bad line also rejected its whole message, of whose 50 records the reject kept about 9.

## Where to keep what Kafka forgets

An operator's reset erases the metadata, and deleting a topic deletes its offsets. These options were compared by argument, not built.

| option | drawback |
|---|---|
| An alarm for every commit without metadata | A rewind, which is safe, would fail `--until-caught-up`. A recreated topic leaves no commit at all. |
| A second consumer group | It needs another ACL, and loses its offsets with the topic too. |
| An entry in the metadata log | A new entry type, and a write route for gateways. It would be the right place if the file proves too easy to lose. |
| **A local file with the whole group's last commits** | A host without the file reports a rewind as a skip, and misses a recreated topic. It never decides what is read. |

## Following a fork

Rewinding by message timestamps is unsafe, because a backlog is read long after it is produced. Rewinding to the start is safe, but turns weeks of
records into unverified duplicates. So each commit carries entries (batch, branch, offset), where the offset was acknowledged before the batch was
planned, and the source rewinds to the newest entry that the history still has. Entries thin out with age: after 5,000 batches the metadata is under 400
characters, and a rewind repeats at most three batches for each one lost.

A commit also waits until a batch is planned after its records were sent. Otherwise a source that starts and exits just after a backup would name only
the backup's last batch, and the restore would go unnoticed. Ingest continues without a leader; only commits wait.

## A limited site

500,000 one-record streams of one site kept the next site's record unbilled for over 130 s. Even with a client that holds such frames aside, they
fill the consumer's 16 MiB; at about 540 bytes a frame, a bound that passes this case is 270 MB, and only moves the limit. The source instead drops the
site's frames and keeps a second, trailing cursor for them. A first version guessed the site from the age and size of its frames, which needed one
future per site and poll and could not tell a limit from an outage; the client now names the limited sites.

## Records without ids

Rejecting them by default would fill the reject output with rows of zeros after an upgrade, and use up their ids. Stopping their partition loses
nothing, and uses the same mechanism as a corrupt batch.
