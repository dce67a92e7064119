# Blocks are tracked as interval sets, with one segment per worker start

Replacing "a cursor per segment, and replicas are contiguous" by plain sets of blocks removed three special cases and one source of duplicates.

## The problem

The preliminary design gave each segment one cursor, required each replica to be contiguous, and opened a new segment
whenever a peer failed. Working through the fault model before writing code showed what that costs:

1. **Bit rot makes holes.** A replica with a damaged block in the middle is not contiguous. It would have to discard
   everything after the hole, although those blocks may be the second copy of acknowledged data.
2. **Rollover makes duplicates and segments.** Each peer failure appends the unacknowledged blocks again under a new id.
   A worker that pauses every 5 s creates about 50,000 segments a day, so cursors must be dropped.
3. **Dropping cursors is subtle.** A holder with an old disk then reports blocks that look new and whose other copies are
   deleted. The models needed two extra rules to survive that, and conflicts needed a fresh confirmation of durability.

## Options

| option | state per segment | segments | special cases |
|---|---|---|---|
| cursor, rollover, dropping | 1 number | one per peer failure | the three above |
| cursor, rollover, never dropped | 1 number | unbounded: about 1.2 MB a day in the bad case | holes |
| **interval sets, no rollover, never dropped** | 2 sets, normally of 1 interval | one per process start | a range may be scattered over holders |

These were compared by reasoning, not by measurement.

## The decision

A block is `(segment, index)`. The receiver keeps its segment when a peer fails and sends the same blocks to another peer.
Holders report whatever intervals they have. The metadata keeps the planned and the released set of each segment forever,
at about 60 bytes per process start. Anything held, durable and not in the planned set is planned; anything in the released
set is deleted. An old disk therefore reports nothing that needs a rule.

The price is that a planned range may end up with no single holder. `CutBuilder` starts a new range when the common holders
would fall below two domains, and `Repairer.gatherRange` copies the pieces together in the remaining cases.

## Related: the log holds the cut, not the plan

The leader could compute exclusions and log the finished plan, but it must then consult the sequence index without changing
it (an overlay for duplicates inside one cut) and apply it again after the commit. Logging the raw runs and deriving the plan
in `Metadata.applyEntry` makes that one pass, the same on the leader, on followers and in recovery. The derivation is
thereby part of the entry format and is covered by its version number.
