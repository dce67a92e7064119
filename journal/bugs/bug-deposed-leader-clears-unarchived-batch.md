# A deposed leader gave unarchived rejects their correction ids

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** When a deposed leader continued during an archive pause, `GET /v1/rejects` answered for about 0.1 s as with `--allow-unarchived`.
- **Cause.** `LedgerNode` took the first unarchived batch from a message before the shard checked its epoch.
- **Fix.** It ignores that value if the shard has had a fence of a greater epoch.
- **Test.** `regressions/deposed_leader_clears_unarchived_batch.py`.
- **Cost.** None.
