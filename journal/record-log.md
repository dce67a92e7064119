# One write-ahead log that can tell damage from a torn tail

Every store shares a log whose file names carry a salt and whose headers carry the synced offset; it overwrites recycled files through the page cache, because direct I/O gained nothing.

## The problem

A log that stops at the first bad checksum takes bit rot for its end and silently forgets acknowledged records.
A log that calls every bad checksum damage raises an alarm after each power loss. Recycled files make both worse: the bytes
after the last record are well-formed old records.

## Format

| question | options | choice |
|---|---|---|
| Where does the salt live? | a file header; the file name | The name. A header is one more block that can rot and take the whole file with it, and recycling becomes one rename. |
| How is a bad record known to have been synced? | assume so if any valid record follows; record the synced offset | Each header holds the file's synced offset. Unsynced writes can reach the disk out of order, so a later valid record alone proves nothing. |
| And the last group before a stop? | treat it as torn; write a marker after each sync | A 28-byte marker, unsynced, which the next append overwrites. It survives any process crash. Only rot in the last group combined with power loss still looks like a torn tail. |
| What if the previous process saw `fdatasync` fail? | sync again; rewrite, then sync | Rewrite the unproven tail. Linux marks the failed pages clean, so a second sync succeeds without writing them. |

The data directory's identity follows the same idea. The first plan was two checksummed copies and a rule for when both
are bad. An empty file whose *name* is the identity needs neither.

## Cost

`RecordLogBenchmark`: one append and one sync, ext4 on a virtio disk, on a shared machine with a load average near 18.

| record | new file, µs of CPU | recycled file | elapsed µs, new / recycled |
|---|---|---|---|
| 16 KiB | 215 | 84 | 460 / 179 |
| 128 KiB | 308 | 119 | 589 / 216 |
| 1 MiB | 1,100 (1.05 ns/B) | 509 (0.49 ns/B) | 2,000 / 882 |

The same system calls from C, to decide on `O_DIRECT` before building it (µs of CPU, one run each, load average 45):

| write | buffered, new | buffered, recycled | with the marker | direct, new | direct, recycled |
|---|---|---|---|---|---|
| 16 KiB | 127 | 53 | 66 | 97 | 55 |
| 96 KiB | 159 | 84 | 124 | 107 | 74 |
| 1 MiB | 599 | 253 | 319 | 279 | 300 |

- Recycling saves a factor of 2 to 2.5, not the 5 to 10 of the preliminary study.
- The guess that direct I/O would halve the cost again was wrong: on a recycled file it is level with buffered writes. It would
  need aligned records and would make the marker a device write, so it was not built.
- The marker costs 13 to 66 µs a sync. At the 400 or so syncs a second of eight workers that is at most 0.03 cores, and it stays.
- In a profile of the reference load, all log writes and syncs of the workers took 0.17 cores, of which 0.10 was `fdatasync`
  itself. Copying through the staging buffer took 0.007 and checksums 0.006, so there is nothing left to gain in Java.

Given a heap buffer, `FileChannel` copies through a direct buffer as large as the write, which it then keeps for that thread.
A fixed 256 KiB staging buffer bounds that, and joins a header and its payload into one system call.

## What went wrong

- A full scan read 0.7 to 1.1 GB/s from the page cache in a fresh JVM, and far less from a busy disk. That was too slow for a restart,
  so the ledger opens its history without a scan and the workers recover from summaries ([worker-logs.md](worker-logs.md)).
- A payload that ends in its own CRC32C has a constant outer CRC32C, so the outer checksum could not tell two such payloads
  apart. The cluster simulation found it; `Checksums.computeNestedChecksum` masks the inner one.

`RecordLogCrashTest` crashes a writer at random disk calls, 20 times for each of 300 seeds. No crash may be reported as damage, and
no synced record may be lost. `RecordLogTest` damages every byte of a file in turn, and expects exactly that record to be reported.
