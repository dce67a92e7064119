# Removed workers dropped an appended field

An independent, model-run test of the cluster removed two workers that were cut off, with `--accept-loss`, and then appended a field. The two acknowledged a record without that field: a charge of 110 for 115.

**Cause.** A schema change awaits every member, and a confirmed schema stayed so without a leader. A worker that had not learned of its removal still relied on that.

**Fix.** Before a worker leaves an unknown field out, or tells a sender its schema, `MembershipProbe` asks for the membership with a new nonce. It needs a majority of the coordinators, or else every worker and, from level 5, every ledger node.

**Rejected.** A lease from the leader's polls would be renewed by polls that waited in a paused worker's socket. Allowing one silent domain would miss a cluster whose one remaining worker got new peers.

**Test.** `regressions/removed_workers_drop_appended_field.py`, which was an expected failure before the fix.

**Cost.** A request with an unknown field takes one more round trip, and 200 ms more without a majority of the coordinators. If a worker or ledger node is then down too, it gets 503. Other requests are unchanged.
