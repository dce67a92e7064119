# A ledger node's restart during an outage of the store stops reads (open)

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** While a batch waits for the archive's store, a restart or failover of a primary makes reads answer 503 until the store returns or `archive pause` runs. Input continues, and nothing is lost.
- **Cause.** `ShardRegistry.sendFence` sends the intent batch as `logged_batch`, and a shard serves no read until it has published that batch. The intent precedes the manifest, so that batch cannot be published during the outage.
- **Attempt.** No code was changed. Sending the previous batch is safe only if no reader has seen the intent batch. An earlier leader may have archived and published it, and a new leader cannot ask the store during the outage.
  A leader that logged the intent itself knows more, but a pause and the end of the outage race with its fence, and the restarted shard would have to stop serving in time. A mistake lets totals go backward, which is worse than the refusal.
- **Test.** `known-bugs/ledger_restart_in_store_outage_stops_reads.py`.
