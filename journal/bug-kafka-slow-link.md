# A restarted Kafka source never billed a backlog on a slow link

An independent, model-run test of the clients restarted a source with a backlog in 160 partitions at 24 Mbit/s. It billed none of 1,120,000 records in 153 s; the previous release needed 68 s.

After an assignment, the source discards each partition's first fetch and reads its last message again. The broker serves partitions in rotation, and `StallDetector` restarted the consumer when one had waited for 30 s, so every fetch was a first one.

Restarting that timeout at other partitions' fetches still restarted the consumer twice. Also pausing it while a response arrived ended the restarts, but billed only 238,000 records in 154 s, with each waiting partition still being probed.

A round now counts neither for the probe nor for the restart if another partition got its first fetch of the wait, or, for up to 30 rounds, while a response arrives. Counting any fetch would let steady traffic hide a stall. In one run, the backlog was billed in 126 s without a restart.

The cost: a real stall is noticed later by those rounds. First fetches are still discarded, so that run transferred 355 MB for a backlog of 187 MB.

`FetchRotationTest` shows it.
