# `archive resume` succeeded at a fork, and the archive stayed paused

- **Found by** an independent, model-run test of the core: exit code 0 before `resolve-fork`, and the state `paused` after it.
- **Cause.** The leader compared the request with its emptied log, which was not paused.
- **Fix.** `ArchiveController.runRequest` refuses `pause`, `resume` and `enable` at a logged fork, and defers them while one is suspected. `resume` and `enable` are done only once the log has been compared with the ledger.
- **Test.** `regressions/archive_resume_succeeds_at_fork.py`.
- **Cost.** Under a new leader, `resume` and `enable` wait until every ledger shard has answered.
