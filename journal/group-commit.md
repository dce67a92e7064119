# Group commit: aligned blocks, one sync for three

A block costs about a millisecond of CPU in wake-ups and syncs whatever it holds, so neighbours end their blocks together and share one `fdatasync`.

## The problem

The budget for the reference workload is 2 cores, with an acknowledgement p99 of 50 ms. A profile of 8 workers at only 200,000
records/s showed 0.75 cores in the main and block-log threads, and no hot spot: 0.11 in `fdatasync`, 0.12 in `sendto`, and 0.2 in
waking up and going back to sleep. Copies and checksums were below 0.01. The cost is per block, and a block woke its three workers about a dozen times.

## Method

`tally bench` with 8 workers, 4,000 sites and 200,000 records/s in 50-record frames, so that per-block costs dominate. CPU is the sum over
all workers of one thread's run time, over 8 s after 10 s of load (some code is not fully compiled yet). The variants alternated, three
runs each, on a 32-core virtual machine whose load average from other work was 25 to 75. Every run was exact. Sync counts are
repeatable, CPU varies by about 15%, and the latency outliers coincide with other load.

| variant, each on top of the previous | syncs/s | log thread, cores | main thread, cores | acknowledgement p99, ms |
|---|---|---|---|---|
| 20 ms interval, unrelated phases, sync at once | 1,205 | 0.51, 0.48, 0.42 | 0.83, 0.82, 0.70 | 33, 34, 32 |
| ring neighbours in phase | 920 | 0.35, 0.36, 0.34 | 0.73, 0.72, 0.63 | 33, 32, 32 |
| wait 2 ms before a sync | 503 | 0.23, 0.25, 0.26 | 0.71, 0.66, 0.64 | 35, 32, 93 |
| the same, in a second series with a feed that reads its answers sooner | 512 | 0.21, 0.21, 0.22 | 0.63, 0.66, 0.61 | 29, 35, 35 |
| read the sockets *only* before a commit | 515 | 0.21, 0.22, 0.24 | 0.60, 0.58, 0.56 | 31, 35, 56 |
| **sync at the third block, or after 5 ms** | 409 | 0.19, 0.20 | 0.53, 0.58 | 30, 25 |

All rows read the sites' sockets just before a commit. With only the regular 10 ms poll, the third row had the same CPU cost and a p99 of 42, 45 and 43 ms.
The third run of the last row is left out: it coincided with a multi-gigabyte test of the same disk, got 72 syncs a second, and had a p99 of 12 s.

The workers make 400 blocks a second, so the last row is one sync per worker and interval instead of three. Phases come from the wall
clock, 0.5 ms apart for ring neighbours. With unsynchronized clocks the sharing is lost and nothing else.

Syncing the third copy lazily, with the holder's next block, would give the same count without clocks. It was not built: the
acknowledgement would then depend on two particular disks instead of any two of three.

## The interval

| interval | variant | syncs/s | log + main thread, cores | acknowledgement p99, ms |
|---|---|---|---|---|
| 10 ms | third row | 966 | 1.36, 1.19, 1.14 | 35, 32, 41 |
| 20 ms | third row | 503 | 0.94, 0.91, 0.90 | 35, 32, 93 |
| 30 ms | third row | 339 | 0.71, 0.73, 0.73 | 134, 42, 50 |
| **20 ms** | last row | 409 | 0.72, 0.79 | 30, 25 |
| 30 ms | last row | 279 | 0.57, 0.62, 0.61 | 41, 41, 49 |

Going from 20 to 30 ms saves 0.16 cores, and leaves less than 10 ms of the latency target for garbage collection at ten times this
rate. The default is 20 ms; `block_interval_millis` trades one for the other. After two idle intervals a frame is committed at once,
and a worker without input runs no commit timer.

## Raw or bit-packed blocks

Sites send bit-packed columns and the receiver logs them as they are, so packing costs the cluster nothing. The format can also
express raw columns (width 64), which allows a direct comparison on one thread:

| records per frame | packed, bytes/record | raw | checksum and validation, packed, ns/record | raw |
|---|---|---|---|---|
| 1 | 25 | 50 | 89 to 149 | 72 to 88 |
| 50 | 11.0 | 40.2 | 21 to 23 | 21 to 24 |
| 1,000 | 11.5 | 40.0 | 20 to 21 | 21 to 22 |

The expectation was that raw columns would at least validate faster; they do not, and they are 3.5 times the bytes on three disks and two sockets.

Packing then allowed a shortcut. A column's base and width bound its values, so the validator decodes only the event times and any
column whose bounds reach outside its field. That took 21 ns to 8.1 with 50 records and to 5.7 with 1,000. Raw columns gain nothing from it.

## Other traffic

One run each, on the loaded machine, 12 s after the start and before the last two rows of the first table. All were exact.

| traffic | main thread, cores | log thread | acknowledgement p99 |
|---|---|---|---|
| 36 sites, 2 million records/s | 0.68 | 0.28 | 30 ms |
| 40,000 sites, 100,000 one-record frames/s | 3.08 | 0.28 | 1.5 s; cause not investigated |
| HTTP JSON Lines, 500,000 records/s | 0.62, plus 0.45 for HTTP and 0.59 for parsing | 0.25 | 57 ms |

A frame costs about 25 µs however small it is, most of it in the kernel's TCP code for the acknowledgement. Parsing text takes 0.4 to
0.55 µs per CSV record and 0.75 to 1.2 µs per JSON record on one thread, which is the limit of one worker's HTTP ingest.

A backlog of 60 million records at 40,000 reconnecting sites was exact but missed its 5 s target in both runs, at load averages of 40 to 100.
Acknowledging it took about 12 and 20 s. It was visible after 13 s in the first run, and after 117 s in the second, in which batches stalled after ingest had ended.

The first fairness rule stopped reading any connection above an equal share of half the memory, even while the memory was nearly
empty. With 1,000-record frames at 10 million records/s that was 1,400 suspensions a second. The share now applies only once that half is in use.

## The interval, later

`d522766` made 30 ms the default, for the 0.16 cores of the table above: the acknowledgement p99 stays inside its target, with little to spare
([figures](../docs/performance.md)). It also writes a group's records with one system call instead of three.

Sending the third copy lazily, several blocks at a time, was reconsidered. The profile puts the gain at about 0.07 cores. It was
not built, because the acknowledgement would lose what keeps its p99 low: any two of three disks and processes suffice now.

A long interval limited a heavy site to one [read window](overload.md) per interval: at 1,000 nodes the heaviest site's backlog drained
one frame per batch. A block now also ends at half the window.
