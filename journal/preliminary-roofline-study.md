# Preliminary study: hardware limits

Costs of the primitives, measured with small Java 17 programs before any pipeline existed, and the roofline summed from them.

The machine was a shared 32-core AMD EPYC virtual machine with 125 GiB and one virtio disk. Repeats differed by 25%
(compute) to 60% (disk, TCP).

| primitive | cost |
|---|---|
| receive one frame and acknowledge it (Netty epoll, 40,000 connections) | 24 µs at the receiver, 27 at the sender, for 100 B or 1.6 KB |
| bulk loopback TCP per core, both ends | 1.3–2.1 GB/s; BoringSSL 0.85–1.2; JDK TLS 0.55, and 0.014 with only the C1 compiler |
| write + fdatasync of 1 MiB | O_DIRECT 0.2 ns/B; buffered append 1.9–4.7 ns/B; buffered overwrite of a recycled file 0.36 ns/B |
| fdatasyncs per second, 300 writers | 25,000 on pre-written O_DIRECT files; 9,000–15,000 appending; 50–320 µs of CPU each |
| CRC32C; partitioning 1,000 ways | 1–2.5; 18 ns per record |
| update 90M keys and emit changed rows | one table 167–207 ns; 1,000 tables 83–101; with loads batched 64 at a time 66–77 |
| a 32-byte record, encoded | column bit-packing 11–12 B (9–20 ns); LZ4 19–21 B (50–66 ns) |
| distinct keys in 2M records | 1.98M uniform; 1.53M at Zipf 0.8 |
| lean JVM (SerialGC, C1, AppCDS, Netty) | 28 MiB PSS, 14 threads, 245 ms of start-up CPU |
| one shuffle round among 300 JVMs | all-to-all 3.0–3.5 CPU-s in 270 ms; grid 0.7–0.9 CPU-s in 60 ms |
| PostgreSQL 15, 8 connections, fsync on | binary COPY 2.9–5.7M rows/s; indexed upserts 0.6–0.9M rows/s |

| ns of CPU per record | 50-record frames | 1,000-record frames |
|---|---|---|
| receive and acknowledge | 476 | 26 |
| checksum, send to 2 replicas, write to 3 disks | 69 | 68 |
| partition and shuffle | 40 | 40 |
| update, emit, send changed rows | 86 | 86 |
| ledger and checkpoints (an estimate) | 110 | 110 |
| **records per CPU-second** | **1.3M** | **3.0M** |

What followed from it:

- A sync per frame would cap the system at 0.6M records/s, so group commit is required.
- Three raw copies at 2M records/s fill 80 GB in 7 minutes, so truncation is required from the first version.
- Bit-packing is both smaller and cheaper than LZ4, so one bit-packed column codec serves frames, blocks, the shuffle,
  outputs and checkpoints.
- Combining before the shuffle removes 1% to 24% of rows, which pays only for hot keys.
- A copy costs about 2 ns per record, 0.2% of the budget. Payloads are therefore plain immutable heap arrays, with no
  reference counting.
- At 300 workers each sees 6,667 records/s, so messages and syncs set the cost, and the shuffle needs a relay grid.
