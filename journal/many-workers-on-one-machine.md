# Hundreds of workers on one machine

300 worker processes carry the Tuvara rate exactly, but on about 12 cores rather than 8; 1,000 nodes start in time and then do not keep up.

All runs were on one 32-core machine that other work was also using, one run each.

## 300 workers

20 million keys, 40,000 sites, 2 million records/s for 32 s after warm-up, relay grid on: exact, visible p99 1,476 ms,
acknowledgement p99 287 ms, a killed worker stalled the ledger 1,109 ms, 34 GB resident, **12.1 cores** (workers 11.4,
coordinators 0.43, ledger 0.29).

With 90 million keys and 100 s measured (`5fac323`, machine load 130 to 150, feed lag 262 ms and so formally invalid): exact,
12.2 cores, visible p99 1,861 ms, stalls of 1,207 and 1,867 ms for a killed and a paused worker and 3,682 and 2,917 ms for the
leader, with 7 elections where 3 were due and 507 partition moves. An earlier attempt at it was ended by its wrapper's timeout
just before the report. The 10-minute run was not made.

A worker cost about 0.04 cores: 64% in its event loop, 14% compute, 11% the block log and 10% the JIT compiler, which had not
finished after a minute because each method runs so rarely. Nothing in the event loop stands out (waking up and
`epoll_pwait2` 16%, `sendto` 9%). It is the cost of running cold code on cold caches a few hundred times a second.

## 1,000 nodes

996 workers, 3 coordinators and a shard started in 70 s and 90 s, with about 20 threads and 45 MB each.

**First run** (`f4081d3`): ingest caught up with the feed after 75 s and acknowledged all 334 million records, but only 4
batches were published in 275 s. The leader stopped answering HTTP. Reading the code for work that grows with workers² found:

- A timed-out batch was retried with one launch per distinct set of missing ranges, and each launch went to up to 1,000
  mappers. It is now one launch with the union of the ranges.
- Retries bypassed the relay grid, which makes a million slices. They now use it when they have many destinations.
- The election timeout (400 ms) and the cap on the adaptive worker timeout did not grow with the cluster.
- The leader and the ledger each got one share of the CPU among a thousand runnable processes.

**Second run** (`844f68f`, which fixes the first three and runs lean workers at nice 15): the leader stayed responsive and 15
batches were published in 80 s, 20 to 47 s after their cuts. Then the machine's run queue reached 2,500, acknowledgements
stopped, and the run was abandoned. Neither run reached its check of the totals.

At 0.04 cores each, 996 workers need 40 cores while their code is cold, so the machine is saturated from the start, and
timeouts, reconnects and replacement attempts add to that. The lower priority could not fix this and lets any other process
starve the workers, so `94e414a` removed it.

## What to try next

Bring a worker under 0.02 cores before anything else: fewer events a second (group commits of 500 ms with a client timeout to
match, polls only at the cut), compiled code shared between processes, and a stop to optional attempts while recent batches
are slow. Only then do the timeouts matter.
