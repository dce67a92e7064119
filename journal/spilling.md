# Workers spill whole partitions

The leader used to [refuse input](state-memory.md) at 60% of a heap. That stopped expiry and windowed backlogs, which alone could free the memory.

## Options

| Option | Outcome |
|---|---|
| Page rows, or keep cold keys in sorted files | Not built. Random updates touch every page, and eviction changes row indexes, so results would depend on the heap. |
| Spill the least recently used partition | Not built. Every batch uses every partition, so each would be loaded in every batch. |
| **The task that exceeds the limit spills its own partition** | Chosen. The resident set stays fixed, and the file is the checkpoint's image. |

Spilling adds a fixed cost to a batch, which no input limit shortens. Admission therefore allows for it, at an assumed 200 MB/s per worker.
Neither that rate nor the heap's reserve of 48 MiB was compared with other values.

## Measurement

Three workers with 128 MiB heaps and 192 partitions, on a shared machine, one run: 13.2 million keys (1,188 MB, 2.95 times the heaps) were billed in 12 s.
After a worker's kill, the other two recovered its partitions and updated every key in 28 s. A second run, with 13.86 million keys (3.03 times), took 9 s and 18 s, and its export was exact.

## Not built

- **Spilled map output.** A mapper would cut its output into fragments at points that depend only on the plan, and both it and the reducer would spill them.

## A `flatMap`'s keys

`regressions/flat_map_keys_exhaust_workers.py` adds 48 million keys, 1,200 per record, to three heaps of 256 MiB.

| Change | Result |
|---|---|
| None | A heap was exhausted after batch 7. |
| Unpublished records count their measured rows | Exhausted after batch 15 and 17 in two runs, at about 28 million keys. A partition was then a seventh of the heap. |
| A spilling worker also reserves twice its largest state | All billed, with partitions of a quarter of the heap. Full collections left up to 221 MiB. |

## The ledger's lookup tables and derived rows

With a 128 MiB heap, a ledger node exited on a lookup table of 160 MB, and on a read of one batch's rows from a state of 190 MB.
An oversized state's merge now copies the lookup changes that no later load replaced, and the read replays only the reported slots, one batch at a time.
A bootstrap still sends a partition's image in one message; paging it needs a new exchange between the nodes.

## A stall of over 122 s in 0.3.0

It followed 24 closed months, with lookups, on ledger heaps of 80 MiB. In a repetition, both ledger nodes exited with `OutOfMemoryError` within 4 s of the first lookups,
before any disk was lost. Replacements exited too, and billing stalled for over 600 s. With 1 GiB heaps, the loss of a ledger disk stalled billing for 0.4 s, and totals were exact.
The likely allocation is the key filter of every chunk of final rows, which lookups build and nothing evicts; no heap dump confirmed that.
