# The worker timeout follows the cluster's own delay

A fixed 300 ms timeout made overload feed itself; scaling it by the median worker's recent delay stopped that without slowing the detection of one paused worker.

## The problem

"Failure detection affects only speed, so it can be aggressive" is true for safety and was wrong for liveness. From a cold
start on an 8-core machine, workers answered polls late, the leader suspected them, and each suspicion started a scan of
the whole lineage and a second copy of an eighth of the state. One 80 s run had 20 suspicions, 1,792 partition recoveries and
144 CPU-seconds in compute threads. Another had 162 suspicions and ended with workers out of memory. Totals stayed exact.

The first guess was the client's reconnect storm, which was real (see [client-failover.md](client-failover.md)) and hid
this one: the compute threads' share gave it away.

## Options

| option | verdict |
|---|---|
| A longer fixed timeout | Every pause then stalls the ledger that much longer; the budget is 1 s for detection and recovery together. |
| A guard when many workers are silent at once | It was already there, and did not help: under overload they are late one at a time. |
| A penalty after each false suspicion | A deliberate 3 s pause looks the same, so repeated pauses would slow their own detection. Not built. |
| **5 × the median, over workers, of each one's recent worst delay** | One paused worker does not move the median; general slowness does. |

With it, the same cold start had 0, 0, 1 and 1 suspicions in four runs, and 43 to 51 CPU-seconds in compute threads.

## Other feedback loops closed with it

- The same signal suspends speculation and site transfers, and lengthens the map retry timeout. The overloaded run had moved
  5,819 sites, because rates under overload show what receivers manage, not what sites send.
- While a silent worker may still resume (3 s), its partitions go only to workers below 1.75 times an even share, which
  bounds memory.
- Silence is counted in the leader's ticks, so the leader's own pause suspects nobody.

## Lost messages under load

A backlog of 60 million records once stalled 20 to 30 s per batch. Batches of up to 24 million records produce about 48 MB of
output per worker, several batches are in flight, and the messenger drops what exceeds 64 MB per peer; each drop then waited
for a retry timeout that had grown with the slow batches. That explanation is from reading the code: the run was not repeated
with drop counters. Workers now keep at most a quarter of that bound unanswered, oldest batch first, and the adaptive timeout is capped.
