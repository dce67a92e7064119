# Site sockets are polled at an interval and bypass Netty's channels

Reading a frame and acknowledging it costs about 24 µs, against 18 for a bare C loop; most of it is cache misses in the kernel, on a connection that is used once a second.

## The problem

40,000 sites send one frame a second each. At the preliminary study's 24 µs that is one core, half of the whole budget.

`SiteSocketBenchmark` has 5,000 connections per receiver, 800-byte frames, and an acknowledgement 2 ms after the read. The machine was
shared and figures moved by 20% with its load, so the variants of one column ran at the same time. Each cell is one run.

| receiver, µs of CPU per frame | 9 s warm-up, load 67 | 25 s warm-up, load 29 | acknowledgement p50 / p99 in the latter |
|---|---|---|---|
| Netty channels, waking per frame | 33.5 | | |
| Netty channels, polled every 10 ms (commit fe8ea53) | 35.7 | | |
| raw sockets, waking per frame | 29.0 | 27.2 | 2.7 / 6.3 ms |
| raw sockets, 5 ms | 29.5 | 26.5 | 6.0 / 9.6 ms |
| **raw sockets, 10 ms** | 28.5 | **24.3** | 8.7 / 15.0 ms |
| raw sockets, 20 ms | 26.2 | 23.0 | 14.3 / 24.8 ms |
| raw sockets, 10 ms, TLS | did not settle | 30.0 | 9.1 / 14.7 ms |
| C, `epoll_wait`, `recv` and `send`, 10 ms | 20.1 | 18.3 | |

## Polling

The expectation was that wake-ups were most of the cost. They are not. With eight channel receivers at a load near 20, waking per frame cost
about 42 µs, and polling every 2, 5, 10 and 20 ms about 40, 36, 33 and 33. On a saturated machine the gain vanishes, since frames then arrive in
batches anyway. 10 ms is the default (`site_poll_interval_millis`); 20 would save another microsecond and double the added latency.
A busy receiver polls just before each block instead ([group-commit.md](group-commit.md)).

Polling all sockets would delay node traffic at every hop, and would wake 1,000 idle workers 100 times a second. So only site
connections beyond the first 128 go into a second epoll set, which the main thread polls. An idle or small cluster never polls.

## Raw sockets

A profile of the channel version put 67% in the kernel, 25% in compiled Java and 4% in the JVM, part of that Netty's leak detector. The Java time
was spread over a few pipeline methods with nothing to compute, which suggests cache misses: a channel is over a dozen objects, all cold. Huge pages with
the leak detector off gave 32.0 µs against 34.3, with C at 20.0.

Commit f3e9aa5 registers the socket itself with Netty's loop, and shares two buffers among all connections. Its message quotes the whole 12 µs
gap to C; the measured gain is 4.5 to 7 µs, or 0.2 to 0.3 cores. The price is driving the TLS engine directly. One bug followed: a socket submitted
with no interests got no events after a later submission either. The backpressure test caught it on epoll and passed on NIO.

## What is left

| tried in C, side by side | µs per frame |
|---|---|
| level-triggered, 10 ms | 20.0 |
| edge-triggered | 19.3; not worth re-arming a socket that exceeds its read quota |
| Reno instead of BBR | 20.1 |
| acknowledging at once, while the socket is in cache | 18.3; impossible, since the sync comes first |
| 20 ms | 18.7 |

In the whole system the workers' `send` calls took 0.64 cores, node traffic included. 0.39 of that was the loopback device delivering the
packet to the *recipient's* socket, which the kernel charges to the sender. Acknowledging at the TCP level at once might move some of it
to the feed's account, with more packets in total; that would improve the figure and not the system, so it was not tried. Nor was io_uring.

## The threshold, later

With 300 workers each has 133 sites, so a threshold of 128 left nearly every frame with its own wake-up although blocks are
committed only every 150 ms there. The threshold is now 16. Its gain was not measured by itself.

With 1,000 workers even 16 waking connections were 16 of a worker's 37 wake-ups a second. From a block interval of 100 ms on, every
connection is therefore polled, three times per interval when no commit does it. A read that ends inside a message brings the next
poll forward to 10 ms; without that, a 400 KB frame took two intervals of 500 ms to arrive.

## Edge-triggered after all

The C loop's 0.7 µs had looked too small. In the whole system, a level-triggered poll checks each socket a second time at the next
poll, 30 ms later, when it has left the cache. Side by side at 40,000 frames/s (one run), the event loops took 1.416 cores
level-triggered and 1.353 edge-triggered, or 1.6 µs a frame. `fe9f5f0` avoids re-arming: a socket becomes level-triggered for good
the first time that a read fills the buffer or its peer hangs up.
