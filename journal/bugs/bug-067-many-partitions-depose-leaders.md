# With many partitions, a worker's restart deposed leader after leader

An independent, model-run test under load found it. With 65,536 partitions, billing had not resumed 157 s after one worker's restart.

For each partition and candidate, `AttemptPlacer` summed all of that worker's attempts. One pass blocked the leader for up to 30 s, so it was deposed, and its successor began again.

The placer now keeps a sum and a set for each worker. Thread dumps then showed only work that is linear in the partitions, but on an overloaded machine that still caused elections, and two of three runs did not resume.
So the leader timeout, which already grows with the workers, is also at least 1 ms per 32 partitions. Above 12,800 partitions, a silent leader is replaced later: after 2 s at most.

Without elections, recovery still took minutes, because a worker fetched eight states at a time and visited every attempt in between. It now fetches up to a 64th of its attempts at once, and billing resumed after 11 s.

`RaftGroupTest` shows the timeout. No test shows the cost of placement or fetching, since that would need a timed assertion.
