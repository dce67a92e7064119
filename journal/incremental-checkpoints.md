# Incremental checkpoints, in short chains that only workers know of

Increments cut the checkpoint bytes by a third or more, but on a virtual machine the log's growth into new page cache costs most of the saved CPU for the first minutes.

## The problem

Full images of 90 million keys every 30 s were half of all bytes written, and cost about 0.26 cores: 0.065 to encode, 0.10 in
the log threads, and the rest in transfers. One batch changes 2% of the keys, but what counts is a whole round, which changes about 40%.

## The design (`7c062e7`)

- Rows are dense and their order is deterministic, so an increment names a changed row by its distance from the previous one
  and omits the key. It takes about 0.3 of a full image. New rows are appended whole.
- A removed key moves another row, and a lookup table changes rarely. Either makes the next image full, so the format has no
  deletions. A job that evicts keys in every round therefore gains nothing.
- The leader is unaware of chains. A holder lists a checkpoint only if it has the whole chain, and hides a superseded image
  until nothing extends it. Release, repair, placement and the simulator's durability audit did not change. Naming chains in
  the release was the alternative; it would have touched all four, and was not built.
- Only the attempt that wrote a chain extends it, so one id never names two different images. A recovered attempt starts full.
- The log key has a field for the parent's batch. The first version packed a distance into the high bits of the batch, only so that the
  frozen data of the unreleased 0.1.0 would open. That data was regenerated instead, and now includes a chain.

## Measurements

`tuvara.json` on an 8-core virtual machine, with `--set checkpoint_increment_percent=N`. Cores are from a profile of all
workers, of the stacks that encode, send, store or list checkpoints; socket calls are left out. One run a row, all exact.
The machine's speed drifted by 20% between runs, so whole-system CPU could not resolve these differences.

| percent | sites | seconds profiled | encode | mark rows | event loop | log thread (of which new pages) | bytes written per record, all logs | workers' peak disk, GB |
|---|---|---|---|---|---|---|---|---|
| 0 | 2,000 | 72 to 132 | 0.069 | 0.025 | 0.077 | 0.091 (not separated) | 122 | 7.1 |
| 150, first version | 2,000 | 72 to 252 | 0.052 | 0.026 | 0.085 | 0.134 (0.066) | 94 | 11.5 at the end |
| 150, `e46aa56` | 2,000 | 49 to 169 | 0.047 | 0.006 | 0.038 | 0.121 (0.080) | 95 | 9.5 |
| **60** | 10,000 | 49 to 169 | 0.057 | 0.007 | 0.053 | 0.133 (0.076) | 102 | 8.9 |
| 0, retained slices on | 10,000 | 49 to 169 | 0.065 | 0.006 | 0.061 | 0.100 (0.025) | 121 | 7.4 |

I expected to save 0.15 cores. The first version saved nothing, for three reasons:

1. `BitSet.set` took 13 ns a row. Plain words with independent loads take 3.
2. Every poll walked all images, now several times as many, in a cold cache: 0.034 cores with the disk reserve's walk. The list and
   the byte count are now kept up to date instead. The checkpoints of one order round also share a sync (0.024 to 0.010 cores).
3. A write to a recycled file costs about 0.2 ns a byte, and one to a new file 2.3, nearly all of it in the kernel's first touch of
   a page. Chains make the log grow until the first full round recycles them.

The third remains. In the last two rows the named stacks cost 0.250 against 0.232 cores, and socket calls with their codecs 0.474
against 0.508: level within the noise. Without the new pages, which are paid once, increments are 0.03 to 0.07 cores cheaper.
That steady state was computed from these columns, not run.

## Choice

Increments are on, at 60%: two of them between full images on this traffic. They write 16% fewer bytes in total, cost no CPU in the
first minutes and save some afterwards, and a nearly idle partition writes a full image only every 16th time. 150% writes less
still, but needs gigabytes more disk and page cache, and a recovery then reads up to 2.5 images' worth. 0 gives full images only.

Direct I/O would avoid the new pages, but a recovery would then wait for the disk. It was not built.

## A bug found on the way

The scheduler ordered the partitions whose latest checkpoint had fewer than three *live* holders first. While one of eight workers
is paused, that is three eighths of all partitions, however fresh, and the oldest wait. It now counts the released checkpoint,
which repair covers. Found by reading; in 12 rolling pauses before the fix the lineage grew only from 31 to 32 batches.
