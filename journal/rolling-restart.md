# A ledger shard chooses the moment of its exit

Resizing and restarting under load stalled the ledger for less than 2 s, except for the restart of the ledger itself; timing its exit and shortening its start took that from 2.5 s to 1.3 s.

## The test

`tuvara.json` (2 million records/s, 40,000 sites, 90 million subscribers) through `tally bench --cluster` on eight workers, while a script
ran `cluster add-worker`, then `cluster remove-worker`, killed the leader and restarted it on an empty directory, and ran `cluster restart`.
The report's `longest_stalls` were matched to the script's times. A stall includes the normal interval of 1 s. Each row is one run on a 32-core
machine that was also building and testing, at load averages of 25 to 100. All four had exact totals.

| build | ledger restart | longest other stall | visible p99 |
|---|---|---|---|
| no shutdown hook | 2,494 ms | 1,465 ms | 2,335 ms; the feed lagged |
| exit after the next publication | 2,797 ms | 1,752 ms, the restart of a coordinator | 1,994 ms |
| sockets closed at once, and 16 MB verified at the start instead of 256 MB | 2,357 ms | 1,404 ms | 1,682 ms |
| exit 100 ms after the publication (`4a4a4ef`) | **1,322 ms** | 1,421 ms, the restart of a worker | 1,362 ms |

Adding a worker, draining one (7 to 9 s) and replacing the leader were never above 1.3 s.

## Why the ledger is different

Another worker or coordinator takes over within a few hundred milliseconds. A shard has no standby, so its stall is the time since its last batch plus the
whole restart: about 0.45 s to start the JVM, 0.5 to 1.0 s to open the files, and 0.2 s to be fenced and publish.

- **The moment of the exit.** Exiting just after a publication hides up to one interval. The first version gained nothing, and the first guess, a slow
  JVM start on a busy machine, was wrong. The log showed the shard reopening at batch 90 when the reader had last seen 89: it had exited between
  its publication and the reader's next poll. It now stays 100 ms longer.
- **The exit itself.** HotSpot stops all Java threads and then waits up to 300 ms for threads in native code, which an event loop in `epoll_wait` always is.
  Peers see a pause instead of a closed connection. Every role now stops its socket loops in the hook. Disk threads are not interrupted, since an interrupted read
  could be taken for damage. This is from HotSpot's known behaviour and was not measured by itself.
- **Opening.** A wall-clock profile had half of the 0.5 s in reading 256 MB of totals, which the background verification covers anyway.

The hook writes nothing, so every start still takes the crash recovery path. Not built: starting the new JVM before the old one exits, which would save
about 0.5 s more but cannot work under a supervisor such as systemd. A shard that is killed still stalls for up to one interval longer.
