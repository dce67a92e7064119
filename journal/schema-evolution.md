# Appended input fields and wider ranges

A job's first new field needed a new cluster. Encoded rows have no field count, a block concatenates its frames, and a reject has its reason after the input fields.

The options were compared by reading the code, and only the last was built.

| Option | Result |
|---|---|
| Rewrite stored rows at the upgrade | Blocks and the archive are immutable, and output hashes cover the rejects. |
| A schema number beside each block and chunk | Every container needs the number, and every reader the history of schemas. |
| A field count at the start of a frame | Earlier frames have none, and it does not help with rejects. |
| **A marker byte before each appended column** | One byte per appended column and frame. Earlier bytes are valid rows of every later schema, and a reader with an earlier schema skips the column. |

Workers that compare resends or extract rejected records read the types from the markers, so they need neither the job's JAR nor its latest schema.

The leader sends the logged fields in every poll and fence. A node stores them before it uses them. A ledger node then opens its shards again, which reuses the path of a restart instead of making each reader's schema mutable.
It refuses a commit or a peer's response of a later version until then, because it would drop columns when it rewrites rejects.

Three hashes must not change: the ids of a file's rows, its registered hash, and the correction id of a conflict. The first two leave out appended fields.
Hashing their nonzero values would give new ids to a file whose column was ignored before the upgrade. A second hash covers those values, so that a file that differs only in them is refused instead of skipped.

## A worker with an outdated schema

The first version told users to wait until every worker had the schema. A worker that could not store it acknowledged a record with amount 10 and surcharge 5, and billed 10. A running `tally kafka` did the same until its restart.
Only input with an unknown field or an invalid value can be read differently by a later schema, so only that has to wait.

| Option | Result |
|---|---|
| Refuse all input without a recent poll | It ends acknowledgements without a leader. |
| Ask the leader for each request with an unknown field | An upgrade needs no worker, but a sender with an extra column depends on the leader for ever. |
| The command returns once all workers have stored the schema | The version is in force, and in `job status`, while the command waits or after it has failed. |
| **Announce the change, and log it once every worker has answered** | The rare change of fields needs every worker. A confirmed worker needs no leader. |

The announcement is not stored, because a starting worker is unconfirmed anyway. The confirmation names the worker's incarnation, and follows a quorum's confirmation of the leader, so neither a replayed poll nor a deposed leader confirms a new process.
The leader announces nothing while a worker is silent, since that would only defer input until the command fails.

## Not built

An appended output, private or table field changes the layout of the state. The changelog would need a step for that, and the ledger's merges and lookups would have to cross it.

## Runs across a change

Clusters of formats 1, 2 and 3, with either ledger, a Kafka group and a spool, were upgraded, with the first four starts killed. A job upgrade then appended two fields.
The totals and rejects were exact through the earlier release's client, a running Kafka source, a backup, `export-records`, a restore, corrections and a reversal.
One command failed: `ledger rejects` could not decode the markers, because the `Tally-Schema` header does not say which fields are appended. Binary responses now have no markers, as their documented layout requires.

With four HTTP senders of 1.75 million records that always had the new fields, the longest request during the upgrade took 0.83 s, with its retries.
Every record sent after the command had returned kept its fields, through an emptied worker, an emptied ledger node, damaged `schema-version` files and a paused leader.
