# Summaries that find every excerpt of a file

A sample of eight rows missed five of six excerpts of 100 rows, which were billed again. An earlier entry guessed that a fix needs a stored hash of every row.
That was wrong: one row that is provably absent shows that a file is no excerpt, so a filter may have many false positives.

Each file has its column bounds, its 32 least row hashes, and a Bloom filter. None excludes a present row. A file without a name is refused if one file's summary admits all its new rows.
The sample stays, because it also finds edited copies, which have new rows. Registrations without a name share one compare-and-set key, so an excerpt cannot pass its concurrent original.

## Bounding the filters

A filter has at most 256 KiB, and all share 8 MiB. With 100 registered files of 100,000 rows, all of one hour and the same subscribers, these shares of 100 new files were refused:

| Over the limit | 1 row | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|
| Evict the oldest filter, which leaves the bounds and the least hashes | 100% | 100% | 99% | 79% | 15% |
| **Halve the filter with the greatest product of size and age** | 100% | 2% | 0 | 0 | 0 |

Halving needs one partition per hash function. That costs a little for one file of a million rows: 48% of single rows are refused, against 41%.
No bounded summary can accept every single new row beside an unbounded file. [The manual](../docs/files.md#naming-a-file) has the other measurements.

Testing each row against the union of all filters would also find excerpts of several files. It was not built: by calculation, ten half-full filters admit 99.9% of all rows.

## Files of earlier releases

A new cluster that was given old records has a stored fact: sites from 2^32 on that no registered file or topic explains. It now behaves like an upgraded cluster.
A cluster whose own site ids are that large needs `files finish-upgrade` once. Release 0.3 sampled named files too, so those samples now also refuse a file under a new name.

After `finish-upgrade`, two cases cannot be decided. Release 0.1 stored only a hash of the whole file, and 0.2 only a hash of the name or the first row.
An edited file of 0.1, or a renamed one of 0.2, therefore meets the same metadata as a new file. Refusing both is what the cluster does until the operator runs that command.

## Holds

Every file of more than one frame now takes a hold. Without one, `interrupted_short_file_holds_watermark.py` billed 4,104 of 3,000,009 records.
A hold's id is the record count and a hash of those records, so a grown file finds the holds of its prefixes. An id from the file's path was rejected: another file at that path would have removed the hold.
