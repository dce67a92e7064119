# A valid credit was refused, or skipped with exit code 0

Found by an independent, model-run test of credits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reversal that the workers skipped could never be repeated. | The planner marks an id before the workers apply it. | A retry names the published batch that still bills its rows. From plan version 5 the planner applies it, unless any reversal was planned after that batch. | `ReversedIdsTest`, `regressions/unfinished_replacement_blocks_close.py` |
| One rejected row blocked a replacement if the archive started late. | Every id without a billed row counted as possibly billed in a missing batch. | Only ids count that the leader has accepted and no archived batch has. Files that a finished replacement has reversed are exempt. | `regressions/rejected_row_blocks_replacement.py` |
| A job was refused for a `finalizeWhen` that an upgrade had removed. | The command tested version 0. | It loads the current version. | `regressions/reverse_checks_first_job_version.py` |
| The rows of `--billed-rows` were "not billed". | An unknown row counted as absent. | They and the rows of missing batches count as `unknown`, with exit code 1. | `regressions/reverse_skips_billed_rows.py` |

Refusing an upgrade in the batch of a reversal was not chosen: it leaves out replans, overflows, and the ids that release 0.4 has already used up.

**Cost.** One field in a reversal and one in the snapshot, used from feature level 5. A skipped reversal is tried twice, with one more read of the archive.
