# A last profile of the reference load, and the idle latency

A flat sequence index saves 0.03 of the 0.22 cores that separate the reference load from its target, a third of the CPU is socket calls, and the idle acknowledgement p99 fell from 52 to 29 ms.

## The profile

`tuvara.json` took 2.22 cores against a target of 2.0 and a [roofline](preliminary-roofline-study.md) of 1.56. async-profiler sampled
all 12 nodes every 2 ms, kernel stacks included, for 28 s, from 20 s after a shortened sweep. There was one run before the changes and
one after, both exact. Other work kept the 32 cores at a load average of 40 to 100, so the shares mean more than the cores.

| after the changes | cores | share | roofline, cores |
|---|---|---|---|
| workers' `send` calls; 0.41 of it is loopback delivering to the recipient's socket | 0.68 | 26% | 1.09 for the first four rows |
| workers' `recv` and `epoll` calls | 0.19 | 8% | |
| workers' event loops outside the kernel | 0.48 | 18% | |
| block log | 0.17 | 7% | |
| map and reduce | 0.44 | 17% | 0.25 |
| ledger and checkpoint log | 0.16 | 6% | 0.22 |
| coordinators | 0.15 | 6% | not modelled |
| JIT compilers, whose work ends | 0.24 | 9% | not modelled |
| other | 0.07 | 3% | not modelled |
| **total** | **2.58** | | **1.56** |

The event loops' own code has no hot spot: no method of the product takes more than 0.04 cores.

## Options

| option | cost in the profile, cores | result |
|---|---|---|
| **Flat sequence index with a prefetch loop** (`1229a4b`) | 0.046 before, 0.014 after | Kept |
| Encode a block once for both peers | 0.012 for both encodings, so a gain of 0.006 at most | Not built; it needs a second send method in `Messenger` |
| Cache each connection's span of `OpeningLimiter` | 0.022 for the whole limiter | Not built; eviction and HTTP input would have to invalidate the cache |
| Lazy third copy | an earlier estimate of 0.07 | Not built; the acknowledgement would [depend on two particular disks](group-commit.md) |
| `io_uring` | an earlier estimate of 0.1 | Not built; it would replace the `epoll` calls, but not the TCP work inside `send` |

The estimates of the four unbuilt options add up to 0.2 cores, so all of them together would barely reach the target. **It is still missed.**

Each of three coordinators looks up 40,000 streams a second, each stream once, so the cost was cache misses: over half of it in
`equals`, the first access to a stream's object. `StreamTable` keeps five longs per stream in one array, and a loop without
data-dependent branches touches the rows of a whole block first. The layout and the loop were not measured apart.

The rest of the coordinators' profile was 0.204 cores before and 0.191 after, so the gain is about **0.03 cores** once the machine's
load is discounted. The whole system took 3.27 and 2.86 cores in the two runs; nearly all of that difference is noise, which hides the gain.

## Acknowledgement latency

**The median at the reference load** is 22 ms against the baseline's 17. The first guess, the site poll interval, was wrong: a busy
receiver polls just before each commit. The block interval went from 20 to 30 ms and a frame waits half of it on average, which
[saves 0.16 cores](group-commit.md). That stays; `block_interval_millis=20` reverses it.

**The idle p99** had gone [from 35 to 54 ms](wide-workloads.md). Two waits hit a frame that closely followed another at the same worker, and both grow with the block interval:

1. Each commit timer postponed the next poll of the sockets by one interval, on the promise of another commit. When the input had
   ended, no commit came, and the sockets stayed unread for 40 ms instead of 10.
2. Only a frame that arrived two intervals after the last block was committed at once. Any other waited up to 30 ms for the next phase.

`c8cdd7e` resumes the regular polls when commits stop, and replaces the second rule with a bucket of four tokens that gains one every two
intervals. The long-run limit on unaligned blocks is the same. Steady input keeps the bucket empty, so its blocks still share their syncs.

`idle.json` with 10,000 sites, 100,000 subscribers, 8 s of warm-up and 100 s at 10 records/s; both builds ran side by side, three times.
The two fixes were not measured apart, and the cores include the compilers' start-up work.

| | acknowledgement p50, ms | p99, ms | cores |
|---|---|---|---|
| before | 15, 14, 16 | 49, 52, 60 | 0.73, 0.74, 0.72 |
| after | 14, 13, 15 | **27, 29, 30** | 0.73, 0.74, 0.73 |
