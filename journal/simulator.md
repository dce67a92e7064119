# The simulator

The whole cluster runs on one thread behind `NodeEnvironment`, and durability is checked by recovering copies of the synced bytes, because waiting for a lost record needs too many coincidences.

## Blocking calls without threads

Role code blocks on disk calls inside tasks and on the Raft loop. Options:

| Option | Why not, or why |
|---|---|
| Real threads that hand over a token at each disk call | Gives true interleaving, but costs a context switch per call and thousands of threads per seed. Not built. |
| Rewrite storage as callbacks | Would shape production code for the simulator. Not built. |
| **An action runs at one instant, and its blocking time delays its effects and its thread's next action** | Chosen. A crash inside a task is an `Error` thrown from the nth disk call. |

The price is that two threads never interleave within an action, so data races are out of reach.

## Checking durability directly

A block with one copy too few yields a wrong total only if that copy's domain is wiped within a few
hundred milliseconds. The audit instead copies each worker's synced bytes, runs production recovery on
them and reads every block and checkpoint. It takes about 8% of a seed at about 12 audits per seed. It
caught "acknowledge before fsync" 44 ms into a run, and two of the three real safety bugs
([bugs/found-by-simulation.md](bugs/found-by-simulation.md)). Searching the raw disk bytes for each
frame was considered and dropped: recycled files keep stale copies, which would hide a loss.

## What made seeds productive

- **Small limits.** Four of the bugs needed a bound or a page size that the defaults never reach in a
  short run.
- **A subset of fault kinds per seed.** With an even mix of 24 kinds, two particular ones would rarely
  coincide. This follows swarm testing; it was not measured against an even mix here.
- **A liveness phase.** It and the check of alarms found more bugs than all safety checks together.
- **Wrong guess:** that the first runs would fail at once on totals. The first 40 seeds passed, but for
  one error of the checker. Level-triggered reconciliation and idempotent messages left the bugs in
  the paths that recover from two things at once.

Planted bugs show where the search is thin. Most are caught within 30 seeds; a missing restart gate,
a release before the archive and a premature `fully_replicated` took 666, 809 and 940. After faults that
interrupt elections, repairs and reseeds were added, among other changes, they took 77, 1,495 and 30. Each
figure is a single first hit, so only the order of magnitude means anything.

That warning was due: after the workload changed, 3,000 seeds missed the premature `fully_replicated`. It had been caught
only when a second loss happened to follow. The audit now runs whenever damage is reported as repaired, and requires the
third copies (`RepairRestoresAllCopies`). Three builds then caught it at seeds 239, 1,149 and 130.

## Cost

A seed covers about 28 simulated seconds and 55,000 events. After JIT warm-up it takes about 230 ms of
CPU on the development machine, and 300 to 540 ms on 8-core virtual machines. The aim was 190 ms
(100,000 seeds in 10 minutes on 32 cores). The profile is flat: protobuf coding is 7%, the audit 8%, and
no other method exceeds 2%. Passing messages as objects would save the 7% and skip the production
messenger, so it was not done.
