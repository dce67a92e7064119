# An idle cluster evicted no expired key

An independent, model-run test reproduced this known issue: `state_memory_full` lasted although every key had expired. Only a batch evicts keys, and a leader without input planned none.

While the workers are short of memory for state, the leader now plans an empty batch every 2 s, in place of its entry of idle time. It does not know whether the job expires keys, so that also happens for one that does not.

Test: `regressions/idle_cluster_keeps_expired_state.py`.
