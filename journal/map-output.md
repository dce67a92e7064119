# Map output and its checks

A map task sends each partition one bit-packed section with only the fields that the reducer uses, puts its control totals in one home partition, and adds a checksum that proves all partitions saw the same execution.

## Sections

Sections range from 250 rows (8 workers) to 2 rows (1,000 workers), and recovery maps every retained block again for an eighth of the partitions.

| option | outcome |
|---|---|
| 8-byte cells, row by row | Not built: 28 bytes per record, and loopback TCP costs about 0.6 ns per byte. |
| a stable counting sort, then the column codec (chosen) | 12.3 bytes per record, including the record's index. Strings need no extra code. With 8 rows per section instead of 500, a map costs 51 ns instead of about 33, and a reduce 128 instead of about 98. |
| combining by key before the shuffle | Not built. 2 million records hold about 1.98 million distinct keys, a hot key's row stays in the cache anyway (a reduce takes 65 ns with three keys at half of the traffic), and a combined sum cannot say which record overflows. |

Packing was the largest cost of the first map stage, 45% of its samples. Alone, on 250-value columns, in ns per value: finding the bounds 0.61 in two passes and 0.41 in one; packing 1.06 with a store per value, 0.73 with a store per word, 0.46 with whole bytes. Whole bytes would change the format for about 15% more traffic, so I took the word.

## Control totals travel in one section

Counts and map-side rejects must be committed exactly once, and the only unit of commit is (batch, partition). They go to a home partition, chosen by a hash of batch and range. The other choice, charging each record to its key's partition, fails for a record that is rejected before it has a key.

The price is that a recovery map must evaluate a whole range when its home partition is among the lost ones, one time in eight. Otherwise it drops other partitions' records right after decoding, if no step computes the partition key. That takes about 20 ns per record against 35 for a full map on a busy machine. A job with `map` or `flatMap` gets no such saving.

## Overflow

A total's overflow shows only in the reducer, which lacks the record's id and unused fields. Shuffling those would triple the traffic for an event that almost never happens, so a section carries only record indexes, and the rejected record is fetched from its block afterwards.

Sums run column by column with wrapping addition and one accumulated overflow bit. If it is set, the same loop subtracts everything again, and the chunk runs row by row with an undo log. The common case has no branch per record, and the rare one rejects exactly the records that plan order says.

## The shuffle checksum

Comparing emitted with consumed row counts misses one case. If a nondeterministic key function runs twice, with partition A reading the first attempt and B the second, one record can land in both and another in neither, and the counts still agree. The chained output hash does not see it, because each partition ran only once.

So the map task adds a CRC32C of every section to the control totals, each reducer subtracts that of the section it read, and the leader publishes only if the sum is 0. The checksum did not appear among the top entries of any profile.
