# Heavy sites are read at once

In [three data centres](three-data-centres.md), twelve servers carried 37 million records/s, yet at 30 million their heaviest sites fell behind by 36 s. With this change the p99 at 30 million is 1.4 s, and 40 million hold 2 s for a minute, but not for five.

## The cause

The deficit fitted a cap of about 100,000 records/s per connection. Only about 4% of the reads had waited for the read window, so the receivers were not full.
The first guess had been the order of that queue, which [reads by age](oldest-data-first.md) had already changed without helping here.

A receiver [polls](site-socket-polling.md) most sites' sockets, so such a socket delivers one TCP receive window per poll. It was promoted to be read at once only if:

- one read filled the buffer of 128 KiB, but a new connection's window is about 64 KiB;
- fewer than 128 sockets were promoted, but none was ever demoted, so a heavy site that moved to this receiver later could find no free slot.

Now a read of 32 KiB, or a second read in a row that ends inside a message, promotes a socket. Ten seconds without one demote it, and there are 1,024 slots. The two conditions were not measured apart.
Setting `SO_RCVBUF` was rejected unmeasured: Linux caps it at `rmem_max`, 208 KiB by default, and stops tuning the window.

## The question for separate machines

Is the cap one receive window per poll? Loopback cannot show that: without a round trip, the sender refills the window during the read, and the development machine's kernel has no netem.

The smallest cluster was three servers 10 ms apart, with the same load per worker. It did not show the deficit with either build, so the question went to the twelve servers on which it had appeared.

| Servers, keys | Build | Million records/s | Visible p99, s | Acknowledgement p99, ms |
|---|---|---|---|---|
| 3, 3 million | before | 10 | 1.65 | 418 |
| 3, 22.5 million | after | 5, 7.5, 10 | 1.38, 1.01, 1.42 | 257 |
| 12, 90 million | before | 20, 30, 40 | 1.7, 36, 30 | not read |
| 12, 90 million | after | 20, 30, 40 | 1.40, 1.38, 1.98 | 419 |

Each row is one exact run, on other machines of a shared pool, so the rows were not alternated. Two more runs on three servers failed by errors of the run script.
In the last row, 40 million/s lasted 60 s and took 22.5 cores and 42.5 disk bytes per record. Shards still moved six times without a fault. That build also had the [paced moves](three-data-centres.md#a-returning-centre).

## Five minutes at 40 million records/s

Does the p99 hold for five minutes? `ee211092` ran on twelve other servers, and was exact over 13.16 billion records, on 15.5 to 18.3 cores.
It carried the rate, but its p99 by minute was 1.5, 15.3, 12.7, 8.1 and 8.1 s, so **the target is missed**. The median stayed at or below 0.9 s, the longest stall was 1.3 s, and the slowest record took 74 s.
The acknowledgement p99 was 8.3 s, so the remaining tail is before the acknowledgement. Its cause was not isolated.
