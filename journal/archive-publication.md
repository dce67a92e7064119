# The archive on the publication path

## Problem

A cluster kept no history outside itself. To rebuild whatever a reader has seen, a batch must be in the archive before it is visible, and a restore must stop the former cluster.

## Options

Only the chosen design was built and measured. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who uploads blocks | The ledger nodes, whose number grows with the cluster | Workers run users' code, and would need credentials and the SDK. The leader would carry all input through one process. |
| What numbers a manifest | Its own index | The batch: a claim has no batch, and a cluster that resumes after a gap would skip over the claim. |
| Where unarchived metadata entries wait | In the replicated state | In the Raft log, which a snapshot compacts before a new leader needs them. |
| What a pause keeps | 600 batches, or 45% of a log | Everything: input would stop as in an outage. Nothing: each short pause would leave a gap. |

## Model check

An exhaustive search of 5,628 states covered three batches, two delayed writes, lost responses, elections, two fork resolutions and a claim. It did not cover pauses or releases.

| Removed rule | Result |
|---|---|
| The manifest is created conditionally | A batch is published after the claim. |
| The manifest precedes publication | A published plan is not archived. |
| Retention keeps claims | A delayed write takes the claim's index. |
| The cluster adopts its own existing manifest | It fences itself after a lost response. |
| The manifest waits for the ledger nodes' copy of the intent | A fork resolution plans the batch differently, and the cluster fences itself. |

The first draft lacked the third and the last rule.

## What the simulator found

- An outage raised `release_stalled`, which blamed the workers' disks. Time in which the archive blocks publication no longer counts.
- A batch whose intent preceded the archive's start was published after it, without a manifest. The leader now publishes that batch before it logs the start.

## Cost

The reference workload at 1 million records/s, with 2 million subscribers, 2,000 sites, 3 workers and 200 partitions: 18 s of warm-up, then 20 s. The modes alternated, and every total was exact.
The nodes, the feed, SeaweedFS and a proxy that delayed each response by 30 ms shared four cores of an otherwise overloaded machine. Only the nodes' CPU time is counted. There were no backups.

| Mode | Cores | Visible p50, ms | Visible p99, ms |
|---|---|---|---|
| No archive | 1.28, 1.24, 1.26 | 727, 776, 755 | 1,239, 1,237, 1,243 |
| Active | 1.45, 1.47, 1.27 | 963, 878, 873 | 1,615, 1,467, 1,366 |
| Paused | 1.22, 1.14, 1.07 | 688, 753, 683 | 1,244, 1,247, 1,211 |

The archive took 13%, 18% and 1% more CPU, against a target of 15%. It added 376, 230 and 123 ms to the p99, so two runs missed the target of 150 ms. The first active run also had an acknowledgement p99 of 322 ms.
A short pause is cheaper than no archive, probably because it takes no checkpoints. The added latency was not profiled. Uploading blocks before their batch is planned has not been tried.
