# Brief polls while nothing is wrong

Failure detection needs ten answers a second, but the scheduler needs two full reports; the other polls now get an empty answer.

## The problem

The [level-triggered leader](level-triggered-leader.md) asked for everything at every poll. Building, encoding and parsing reports took
about 0.1 cores of the reference workload (each lists about 375 checkpoints and 125 attempts), and 0.2 of the 1.39 cores of 40 lean workers.

## Options

| option | why not, or result |
|---|---|
| Poll less often | The timeout is two poll intervals, so stalls grow with it. |
| Send differences between reports | A lost message would need its own recovery, which the design avoids everywhere else. |
| Poll only at the cut, and quickly once a batch is late | A pause that begins between batches is no longer found before the next cut. |
| **Keep the poll, drop its content** (`d522766`) | Detection is unchanged, and every full report is still complete. |

`Leader.isSteady` decides: all workers live for 2 s, all copies present, the ledger caught up, no move, no drain, every assignment
confirmed, and the oldest batch younger than three quarters of the straggler timeout. Otherwise every poll is full, as before.

## What depended on fresh reports

- **The cut.** It waits only 30 ms for a late worker, whose input since its last report then goes into the next batch. With one report a second that
  would be a whole second of its input, so a second full round comes about 200 ms before the cut.
- **Repair** calls a block settled after two rounds. It now counts rounds of full reports; by the clock, it would have copied blocks whose
  third holder had merely not been asked.
- **Checkpoints** were ordered only from attempts known to have applied the published batch. That would have left one window a second, right at the cut.

## Result

The reports' share of the workers' event loops is no longer visible in the profile, and the leader's ticks skip their pass over 1,000 partitions unless a
report arrived. The change was measured only together with the 30 ms block interval and the lite runtime, on a noisy machine: the cluster's CPU fell from 2.41
to 2.18 times that of the unchanged load generator, one run each.
