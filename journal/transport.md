# One transport, with priorities and credits

[docs/transport.md](../docs/transport.md) has the rules.

## The problem

Release 0.1 had one first-in, first-out queue for everything but bulk copies, and dropped messages when it was full. Twelve classes had a resend timer, which could not tell a lost message from a
queued one, and six split large payloads. On six machines, turning checkpoints off cut the time from a cut to its commits from 616 to 432 ms at 10 million records/s. From 12 million/s, link probes
waited behind the shuffle for over a second, and healthy workers were degraded.

## Options

None of the losing options was built; the reasons are by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Connections per peer | Two. Background data is never ahead of a commit in a socket buffer. | One: a commit would wait for a window of checkpoint. One per priority: seven times the sockets and handshakes. |
| When credit returns | When the bytes are read. A relay withholds a separate credit from producers. | When the handler has finished: relays could deadlock, and a healthy relay's links would look slow. |
| When background traffic yields | While publication is incomplete and moving. | Whenever publication moves: that would throttle checkpoints on a link with room to spare. Until it is complete: one paused peer would stop them. |
| New blocks | Before publication. | Last, as input is elsewhere: a replica that is late by 200 ms is replaced. Admission control already bounds their rate. |
| Retry | A probe behind the request, and a resend only if it is unknown. | Only after a disconnect: a handler that loses a request, as a ledger does when it reopens its storage, would never be asked again. |
| Large fields | Slices of the original arrays, found by encoding into a stream that keeps references. | A payload field beside each message type: every protocol would change. |

## Priorities, chunks and credits

Six machines of 8 cores, each with a worker and a shard, TLS, 10,000 sites and 90 million keys; 15 s each at 8, 10, 12 and 14 million records/s. The builds are `2dfefad` and its parent, run alternately three times.
The three mechanisms, and the rule that a busy link is not slow, landed together and were not measured apart.

| | before | after |
|---|---|---|
| visible p99 at 10 million/s, ms | 1,594; 1,506; 1,445 | 1,475; 1,645; 1,383 |
| visible p99 at 14 million/s, ms | 3,937; 1,906; 1,919 | 1,623; 1,529; 1,692 |
| million/s visible there | 12.7; 13.5; 13.9 | 13.9; 13.8; 13.7 |
| cores there | 14.5; 12.3; 10.5 | 9.9; 9.6; 9.9 |
| whole run: acknowledgement p99, ms | 1,122; 239; 226 | 126; 126; 138 |
| replicas replaced | 58; 25; 13 | 1; 3; 6 |
| workers degraded or suspected | 1; 2; 0 | 0; 0; 0 |
| million records mapped | 1,285; 1,073; 990 | 784; 862; 776 |
| node connections that closed or failed to open | 0; 1; 1 | 0; 0; 9 |

Up to 12 million/s nothing changed, because these machines' links had room. The cause of the 9 disconnects was not isolated.

At 14 million/s, one worker's event loop used 0.32 to 0.35 cores after the change, and its link carried 117 MB/s. **Several loops per worker were therefore not built:** the links fill first.

## Requests

| Mechanism | Before | After |
|---|---|---|
| Commits sent to a ledger that is paused for 10 s (`FlowControlTest`, four seeds) | 183 to 192, for 47 or 48 outputs | 48, for 48 |
| Seeds | all chunks again every 3 s | one chunk at a time, each once |
| Queries and hot copies | a round trip per MiB, a cache of results, a resend every 200 ms | one envelope |
| Checkpoint offers | repeated every maintenance step, with two step limits | one request |
| Repairs, archive, job JARs | a timer and, in the first two, a request id each | one request |

Only the first row was measured. Gone are `peer_reconnect_delay_millis`, the fragments, the polling of full queues, and the resend timers of `LedgerWriter`, `TransferQueue`, `CheckpointOutbox`,
`ArchiveReplicator`, `QueryRouter` and `JarFetcher`. Three timers of that kind stay. `RejectFetcher`'s request passes through the leader to a third node, `ViewConfirmer` asks a quorum within one second, and
the leader repeats launches and publishes from its state. Repairs, the archive and hot copies still go page by page, which bounds the memory of a read.

## CPU

Two million records/s from 40,000 sites, with 12 nodes and the feed on one machine of 8 cores; cores of the nodes, in alternating runs.

| Change | Before | After |
|---|---|---|
| Priorities, chunks and credits | 3.02; 2.93; 3.56 (overloaded) | 3.03; 2.95; 3.02 |
| Commits as requests, relay credits, fewer probes: wake-ups a second of the workers' event loops | 1,806; 1,789 | 1,700; 1,696 |
| The same: cores | 2.63; 2.51; 2.78 | 2.64; 2.74; 3.11 (overloaded) |

The last row proves nothing in either direction. Those runs, and earlier ones in which the first change seemed to cost 3 to 6%, used class data archives that
[kept some methods from being compiled](class-data-archive.md#methods-that-were-never-compiled); two threads with unchanged code were a quarter slower. The first row was repeated without that fault, and the last was not.

With 75 workers on 8 cores at 500,000 records/s, a profiled worker used 62 ms of CPU a second. Inclusive of their callees, `FrameWriter` took 2.0 ms and `FrameReader` 2.4, both with protobuf's work,
`LinkMonitor` 0.9 and `Requests` under 0.8. Release 0.1 was not profiled beside it.

## Link probes

The transport cannot replace the probes: a small message gets no credit, so a broken link would look idle. But the kernel knows whether the peer's host has acknowledged everything (`TCP_INFO`), and a link between workers is
probed only if it has not. Links to coordinators and ledger nodes keep their probes, since nobody else measures their other direction.

## What failed

- **Probes filled a slow link.** In `PartialFaultsTest`, the padding of repeated probes came to 190 kB/s on a link of 17 kB/s, so the worker never got to its load test and no alarm was raised. Only the first probe on a new connection is now padded.
- **A window of 4 KiB** made healthy links slow at a round trip of 100 ms in the simulator. It is now at least 16 KiB, and producers count unread bytes, not only unsent ones.
- **A delivery timeout of 3 s** left 1.6 s between the last retransmission and the reconnect, so recovery from some partitions took longer than the tested 1.6 s. It is now 2.8 s.

## Lookups beside slow exports

One machine of 8 cores, 5 million keys, 1 million records/s. 256 exports start together during the measured 40 s and read about 60 KiB/s each. No lookup failed. Lookup p99 in ms:

| | one ledger node, 1,000 lookups/s | two, 200 lookups/s |
|---|---|---|
| Send buffers grow freely | 3,337 | 719 |
| `TCP_NOTSENT_LOWAT` on HTTP connections | 132; 121 | 100 |
| Also no read-ahead with many scans (the commit "Read less ahead while a ledger node serves many scans", since reverted) | 139; 43; 95 on a slower machine | 238 on that machine |
| Beside repeated full scans instead: without, and with, `TCP_NOTSENT_LOWAT` | 23; 17 | 18; not run |

The target of 50 ms is missed beside exports. Single lookups take 80 to 340 ms, most often in the first seconds; garbage collection is the suspect, and was not confirmed.

With two ledger nodes and 1,000 lookups/s, the p99 was 3.7 s beside scans and 7.9 s beside exports, before both changes. The benchmark has four lookup threads, which probably cannot sustain that rate once each lookup confirms its view.
