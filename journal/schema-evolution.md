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

## Not built

An appended output, private or table field changes the layout of the state. The changelog would need a step for that, and the ledger's merges and lookups would have to cross it.

A worker that has not heard from the leader since the upgrade still ignores the new field in HTTP input. Refusing all input until the first poll would end acknowledgements without a leader.
