# Modules, and three hash tables

The site client and the nodes lost the dependencies that they did not use; two special hash tables stay, because the general one costs 2.8 to 3.7 times as much in their place.

## Modules

A site's program inherited the HTTP server, Jackson, Protocol Buffers and every message between nodes, and each node had the benchmark's fault injection on its classpath.
The HTTP server, the row table and the site protocol are now modules, and the launcher gives nodes their own classpath. The class data archive must be created with that classpath,
since a JVM uses an archive only if its own classpath begins with the archive's. The site protocol kept its package name, so that clients compile unchanged.

## Hash tables

There were four open-addressing tables. Each special one was timed against its replacement, on one thread of a busy machine, as the best of 200 or 300 passes.

| table | its own, ns | replacement, ns | at 2 million records/s, calculated | decision |
|---|---|---|---|---|
| `FieldIndex`, per access by name | 5.1 | `HashMap`: 4.0 | | replaced; a scan of the first fields by identity later went in front of it |
| `KeySet.LongKeys`, per merged row, 90,000 keys | 8.2 | `RowHashTable`: 22.9 | 0.03 cores more for each copy of the ledger | kept |
| `StreamTable`, per lookup and per new stream, 40,000 streams | 20; 48 | `RowHashTable`: 73; 131 | 0.01 cores more, and a longer apply during a flood of new streams | kept |

I expected `StreamTable` to cost nothing to replace. `RowHashTable` is built for 256 lookups at a time, and the id index must look up one run after the other, since each may change the next one's row.
