# A receiver replaces its replicas by itself, on a ring

Peers are the next workers on a ring of alternating failure domains, and timeouts are counted in timer ticks and stretched by the observed commit latency.

## The problem

Ingest must continue with no coordinator, so each receiver decides alone which peers hold its blocks and when one has failed.
The stall budget is 2 s, of which 1 s is the batch interval, and the client library leaves a receiver after 400 ms without an answer.

## Choosing peers

| option | load per worker | connections per worker | why not |
|---|---|---|---|
| two random peers per block | even | one to every worker | Holders get scattered one-block intervals, so inventories and plan ranges grow with the block count. |
| two random peers per start, or rendezvous hashing | Poisson with mean 2: 14% hold none, 5% hold five or more | about 4 | The busiest disk sets the peak rate. |
| **the two successors on a ring** | exactly 2 with equal domains | 4 | chosen |

These were compared by reasoning. `PeerSelectorTest` checks the exact spread. The ring also lets neighbours share a sync
(see [group-commit.md](group-commit.md)). Its cost is that a dead worker's load lands on two neighbours rather than on many.

## Detecting failure

With two of three copies enough, one slow peer costs nothing, so the timeout only matters for the second failure and for keeping
three copies. It can therefore be short (200 to 300 ms), provided that a false suspicion is cheap. Three cases made it expensive:

1. **The receiver itself was paused.** On resuming, its timer fires before it reads the waiting answers, and it would suspect both
   peers. Timeouts count runs of a 100 ms timer instead of elapsed time, so a pause of any length counts as one tick.
2. **Every disk is slow.** A fixed timeout then walks the ring and sends each block to every worker, which multiplies the load on
   disks that are already behind. The timeout is four times the moving average of the commit latency, up to 2 s, and a late answer
   from a replaced peer still counts. `ReplicationTest` stalls every disk for 600 ms per commit and requires at most 10
   replacements in 40 commits.
3. **Trying a suspect with real blocks** queues megabytes behind a paused process. Suspects get an empty probe, and answer
   "available" only if their oldest unsynced write is younger than the timeout, so a live process on a stalled disk stays out.

## Giving up

A block that is not durable after 5 s is dropped from memory and its senders are told to resend. Keeping it until the peers return
would leave HTTP requests without an answer, and saves nothing, since sites have long resent elsewhere. The local copy stays in the
log; the leader copies and plans it, and the sequence index removes the duplicate.

## Mistakes

- **Resending too much.** At first, a timeout sent every pending block to the late peer's successor, durable ones too, to keep three
  copies. In an overloaded run at 10 million records/s that was 230 resends a second beside 255 new blocks, although no peer
  had failed. Durable blocks are now left to the leader's repair after a timeout.
- **A stall that never ended.** Only a timer tick cleared the stalled state, and the timer ran only while blocks were pending or peers
  suspected. When the last block expired with no suspect, the receiver refused input for ever. The cluster simulation found it.
- **A block interval above the client's timeout.** The rule for crowded hosts gave 500 ms at 1,000 workers, and clients leave after
  400 ms. It is capped at 250 ms.
