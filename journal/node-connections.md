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
