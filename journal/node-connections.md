# Node connections recover by kernel timeouts, not heartbeats

A connection between nodes is dropped when its data goes unacknowledged for two seconds, so recovery from a partition takes about a second and idle nodes send nothing.

## The problem

TCP doubles its retransmission timeout. After a 30 s partition the next attempt can be 25 s away, although the network has healed.

| option | assessment |
|---|---|
| ping every connection | With 1,000 nodes and tens of connections each, pings alone would be tens of thousands of wake-ups a second. |
| ping only after sending, and expect a reply | A peer in a long GC pause, or a reply queued behind a large message, looks like a dead link. |
| **`TCP_USER_TIMEOUT` of 2 s and a connect timeout of 1 s** | The peer's kernel acknowledges, so a busy peer is not dropped until its window stays closed. Retransmissions come at 0.2, 0.6 and 1.4 s, so no wait exceeds about a second. Linux only. |

Only the last was built. With three network namespaces and TLS, a coordinator whose link was down for 30 s knew the new leader 1,116 ms
after the link returned (one run). `NetworkMessengerTest` requires a delivery within 1.6 s of healing, for partitions of 1 to 120 s,
with and without a silent reboot.

## One connection for both directions

Replying on the inbound connection halves the sockets and lets replies carry the TCP acknowledgements. The risk is a stale one:
after a partition only the sending end has dropped it. A peer connects only when it has no connection, so **the newest
connection always wins**, and no incarnation numbers are needed. When both ends connect at once, each sends on the other's, which is harmless.

Messages sent during the reconnect delay wait for the next attempt instead of being dropped. Otherwise the first message to a restarted peer would
be lost without a disconnect notice, and would cost a full retry interval.

## Cost

`NodeTrafficBenchmark`, both ends together, with encoding, checksums and a wake-up per message. One run each at a load average of 43,
so differences under about 30% are noise.

| message | plaintext | TLS |
|---|---|---|
| 200 B | 10.8 µs | 12.9 µs |
| 64 KiB | 0.76 ns/B | 1.50 ns/B |
| 64 KiB, C1 compiler only | 1.33 ns/B | 1.53 ns/B |
| 1 MiB | 1.09 ns/B | 1.18 ns/B |

Bare loopback TCP costs 0.5 to 0.8 ns/B. A payload is copied twice on the way out and once on the way in. At the reference load the
encoding took 0.025 cores, so a gathering write that would save one copy was not built.

## Large messages

[Chunks](transport.md) have since replaced the fragments and the copies described here.

A [review](design-review.md) found that ranges and batches were bounded by records alone. 300,000 records of 900 bytes for one worker
make a slice beyond the network's 256 MiB, which halts the mapper. A plan never changes, so every retry would halt it again.
Reading the other bulk messages showed the same bug in a commit, since one partition's output is never split, and in the answer to a
lookup of rejected records. Checkpoint pages, block copies, run pages and seeds already end at a byte count.

| Option | Verdict |
|---|---|
| Cap the blocks of a range | Not built. Blocks have from a few bytes to 5 MB, so a safe cap would also split the ranges of small blocks. |
| Split a slice into several messages | Not built. One section can be too large by itself. The peer queue also drops what follows its first 64 MB, which would be the same messages at every retry. |
| Bound ranges and batches by block bytes | Built. A run page gives the size of each block. It bounds a mapper's input too, but not the output of a job that enlarges records. |
| Fragment in the messenger | Built. It serves every message type. The queue admits all fragments of an envelope or none. |
| Raise the network's limit | Not built. The limit also applies before the handshake has checked the peer's role. |

The defaults, 32 MiB a range and 1 GiB a batch, are far above what the record limits allow at 12 bytes a record: 3.6 MB and 288 MB.
Only an envelope larger than `peer_queue_bytes` (at most 128 MiB) is fragmented, at the cost of two more copies.

`MessageSizeTest` processes a backlog of 20 s on one key in the simulator, with a limit of 2 KB, on four seeds:

| Largest message | Without the bound | With it |
|---|---|---|
| slice (`max_range_bytes`) | 23 to 41 KB | 1.5 to 1.6 KB |
| commit of rejects (`max_batch_bytes`) | 139 to 422 KB | 5.3 to 6.7 KB |

`NetworkMessengerTest` delivers an envelope of more than 256 MiB, and fails without fragments. Of 1,000 random seeds, 41 sent fragments
and none failed. No real process was run with such messages.

**One limit stays.** An envelope is one array, so it has at most 2,000,000,000 bytes. The sender logs a larger one and drops it, and
its batch is never published. It takes a job whose output is about 60 times a range or twice a batch, all for one worker or partition.
