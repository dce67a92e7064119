# Half of a receiver's reads go to the oldest backlog

A receiver read at most 256 KiB from each connection in turn, so the busiest sites bore a whole backlog.

Reading strictly by age would let one site that replays an hour starve all others. `SiteReadQueue` therefore reads half of the bytes in turn, and half from the connection whose reads have left input for longest. A light site's wait for its turn can double.

One worker, a ledger node and a coordinator shared two CPUs. 1,700 sites at Zipf 0.75 sent 14 million records/s for 4 s, and then 3 million. The runs alternated on a heavily loaded machine, and all totals were exact.

| Order | Visible p50, s | Visible p99, s |
|---|---|---|
| In turn | 5.7, 6.6, 6.5 | 17.1, 18.3, 18.5 |
| Half by age | 9.5, 5.9, 4.9 | 20.1, 13.2, 10.8 |

The first run by age is invalid, because its feed was 328 ms late. The other two also drained 2 to 4 s sooner, so part of their gain may be noise. That variant measured CPU utilization by affinity too.
