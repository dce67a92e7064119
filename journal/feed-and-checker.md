# The feed and the checker

Every record is a pure function of the seed, its site and its index, so the feed stores only cursors and acknowledged intervals, and the checker recomputes 90 million totals without trusting the engine.

## Problem

`tally bench` must offer 2 to 25 million records/s from 40,000 connections, open loop, and then prove each key's
totals. A 30-minute run has 3.6 billion records: logging them (about 50 GB packed) would cost more disk than the
system under test uses.

## Design

- **Counter-based generation.** A site's record `i` comes from two hash words. A frame, a retransmit with other
  boundaries and the checker all call the same function, so a site with a backlog holds two numbers, not records.
- **The schedule is invertible.** `SendSchedule.visitFrames` maps any range of record indexes to its scheduled send
  times. A manifest's runs therefore give every record's latency, weighted by record, with no message from the feed.
- **Ids are an invertible shuffle of ranks**, so expected totals are a dense array of 24 bytes per key, not a hash table.
- **One event loop per process**, with as many processes as descriptors and rate require. Several loops per
  process would save JVMs, but the limit of 20,000 descriptors forces several processes anyway.

Options rejected without measuring, for the reason given:

| option | reason |
|---|---|
| The feed accumulates totals as it is acknowledged | A cache miss per record in the feed's loop, and 2 GB in each feed process. |
| Comparing one checksum per partition | It cannot name the wrong key or tell loss from double counting. |
| `Math.pow` for Zipf ranks and `Math.exp` for volumes | The feed and the checker must agree bit for bit, and `Math` does not promise that across JVMs or compilation tiers. An alias table over geometric rank buckets and a product of three table entries use only exact arithmetic per record. |
| Sending each site's next frame after its acknowledgement | Closed loop: it hides stalls. |

## Partitions on one machine

A namespace and a veth pair per node would need 1,000 interfaces at full scale. Instead the whole run re-executes
itself in one new network namespace, each node gets its own `127.x` address and binds outgoing connections to it, and
nftables drops by address. Rules are on the input hook, because a drop on output returns an error to the sender, which a
real partition does not.

Dropping all of a node's outgoing packets is not a one-way partition: without its TCP acknowledgements its peers stop
sending within a congestion window. `one_way` drops only segments with a payload.

## Measured

On the shared 32-core machine with the Tuvara workload, the feed used 1.6 to 1.9 cores, the observer 0.15 cores, and
the check of 90 million keys and 330 million records took 14 to 19 s, reading JSON Lines one partition per request.
