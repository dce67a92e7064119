# A join of `changes` fails for a deleted batch that it excludes

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** A join with a table of cursors failed with P0002, although the cursor followed the deleted batches. With a cursor before them it fails too, so that query omits nothing.

**Cause.** The view has [a failing row for each deleted batch](bug-postgresql-stale-reads.md), which PostgreSQL evaluates before the join's condition.

**Why it is open.** A view cannot see that condition. Without the failing rows, deleted batches were omitted without an error, which was worse. A scalar subquery and `find_changes` work.

**Test.** `known-bugs/joined_changes_fail_for_excluded_batch.py` is expected to fail, and passes with `--control`.
