# When a site leaves its receiver

A site tries another receiver after 400 ms of silence but keeps the first connection and accepts its late answers, because closing it made 40,000 sites collapse a cluster that was only briefly slow.

## Problem

A paused or cut-off worker sends no reset, so only a timeout finds it. For a visible p99 of 2 s while workers are being
paused, the timeout must be under about 700 ms (one batch interval and 200 ms of processing take the rest). But a
client cannot tell one paused receiver from a slow cluster, and in a slow cluster each timeout adds a connection and a
resend.

## First design: close and resend (commit `b4aa53a`)

The timeout was 400 ms at least, three times the smoothed latency, and grew by half per consecutive timeout. On a
timeout the client closed the connection. A unit test with one client and receivers that answer after 1.5 s converged, so
I believed that it was stable under overload.

That guess was wrong, because in the test a reconnect cost nothing. With 40,000 sites and cold JVMs on a busy machine:

| run | timeouts | duplicate records (0.33 million were intended) | acknowledgement p99 | feed lag p99 |
|---|---|---|---|---|
| `354cbf2`, load average 50 | 183,378 | 12.2 million | 16.2 s | 5.6 s |
| `8e090c3`, load average 47 | 148,006 | 11.5 million | 12.4 s | 11.3 s |

The sign was that *visible* ran ahead of *acknowledged*: the cluster stored frames and the sites hung up before the
answers. Each site needed four or five rounds to reach a timeout above the latency, the rounds raised the latency, and two
or three fast answers brought the timeout back to 400 ms.

## Second design: hedge (commit `2f08c72`)

- The silent connection stays open as a fallback. Frames are resent only once the new receiver has welcomed the client.
  Whichever acknowledges first is kept, so no stored frame loses its acknowledgement to a spurious timeout.
- The timeout follows the *peak* latency, which decays by 30% per answer, and triples on a timeout.
- It starts at 3 s, like TCP's conservative initial timeout, and reaches 400 ms after six fast answers.

The three were not measured one by one. Together with the fixes below, at load average 43, the full run had 23,083
timeouts, of which 19,209 ended with the first connection answering first; duplicates exceeded the intended ones by 334
records, and the acknowledgement p99 was 37 ms.

The costs: a second descriptor during a failover, and up to 3 s on a paused receiver in a client's first seconds.

## Three other causes of the same collapse

- The hedge alone did not rescue an 8-core machine: the leader's fixed worker timeout had its own feedback loop, which
  ended in `OutOfMemoryError` on the workers. The worker timeout now adapts too.
- The feed fell behind far more than the nodes did. Linux's autogroup scheduler shares the CPUs equally between
  sessions. Each node has its own session, while all feed processes shared the shell's, so under saturation the whole feed
  got as much as one node. Each feed process now starts its own session.
- On separate machines the feed collapsed again, with each process at 100% CPU and 76% of it in the kernel's search for
  a free source port (`__inet_hash_connect` and its callees). The machine had 16,384 ephemeral ports and 48,533 sockets in
  `TIME_WAIT`, so each `connect` took about 2 ms, which delayed reads, which caused more timeouts. Loopback hides this,
  since Linux reuses such ports there. A site's connection now closes with a reset.

## Returning home

Without it, every failure moves sites away from a worker for good. Reconnecting blindly would cost each returning site a
timeout while its home is still paused: with 8 workers and a try every 10 s, 1.25% of frames, which is above the 99th
percentile. So the client probes with a second connection, and moves only when that is welcomed and no frame is in flight.

## Receivers that are gone for good

Simulator seeds 3159896 and 3199684 had removed three of a site's four receivers and switched their hosts off. The cluster was healthy, yet input only trickled, in bursts 10 to 20 s apart.
The remaining worker deferred a frame, as it may under a burst. The client switched, as asked, and spent up to 10 s, the connect timeout, on each absent host. It came back with a larger
backlog, which caused the next deferral. An acknowledgement cleared the set of failed receivers, so the client never learned anything.

| option | verdict |
|---|---|
| A shorter connect timeout | Not built. The cost stays proportional to the number of absent hosts, and a full accept queue under overload looks the same. |
| Forget a receiver that does not answer | Not built. A partition would remove receivers for good. |
| Try silent receivers last, and stay with a deferring one until the backoff reaches its maximum (`08453d8`) | Chosen. A refused connection costs nothing and marks nothing, so the behaviour after a kill is unchanged. |

The fix changes the random draws, so the two seeds passing with it proved little. With the fix switched on only after the last fault, both runs are identical up to there; they then made no switch
after the 120th second, against 18 and 19 from the live worker alone, and passed. `SiteClientTest` scripts the case, and the return to a silent receiver when the deferrals persist.

## Handshake storms and lost machines

With 40,000 TLS sites on busy machines, timeouts and new handshakes fed each other and some records waited 75 s. After a machine's silent loss the slowest record
took 7.0 s, although the ledger stalled for 2.4 s. Reading the client gave four causes:

- A connection whose hello timed out was closed if there already was a fallback, which discarded its place in the worker's handshake queue.
- An unanswered connect waited for the answer timeout, which earlier timeouts had tripled (0.4, 1.2, 3.6 s), although it says nothing about load.
- A worker that timed out after its welcome was not marked silent, so the client chose it again.
- A frame's latency included its wait behind earlier frames, so a gateway with a long pipeline had a long timeout even while answers kept arriving.

`SiteClientTest` has these scenarios, in simulated time with three scripted receivers. The 7.0 s itself was not reproduced, and nothing was measured on separate machines.

| scenario | 0.1.0's client | keeping the slow hello, and the other three fixes | also sending the second hello home |
|---|---|---|---|
| 40,000 sites reconnect, 1 ms per handshake: handshakes | 500,855 | 92,549 until all were acknowledged | 80,000 |
| the same: slowest record | 14.1 s | not recorded | 14.0 s |
| One receiver is lost, and the others defer for 1.5 s: slowest record | 2.9 s | not recorded | 2.0 s |
| A pipeline of 2 s loses its receiver: time until the resend | 6.0 s | not recorded | 0.35 s |

The first and last counts cover two more minutes. I had expected that two pending connections would suffice, but the later return home was a third handshake.
The cost: a site that picks two paused workers in a row, whose kernels accept the connection, waits until one resumes or for 30 s.

## Learning the workers

A connected site whose three configured workers were replaced one at a time stopped for good: 4,270 records spooled, 3,430 billed. Workers now list the current workers.
Treating all of them as equals was rejected by argument: behind a firewall or a load balancer most are unreachable, and each costs a timeout. They are a reserve, of which one is tried per failed round.
