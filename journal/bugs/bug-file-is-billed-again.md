# A file was billed again

Found by independent, model-run tests of the clients. Each case billed a file's rows twice, with exit code 0.

| Trigger | Cause | Fix |
|---|---|---|
| The JAR that `cluster.conf` names was rebuilt with an appended field. | The sender took the hashed fields from its own copy of the job. | `/v1/schema-version` gives all input fields, and how many are initial. |
| A writer added ids to every row of a registered file. | A file without unnumbered rows was not compared with its name's entry. | It is refused. |
| An id column was misspelled. | The rows got assigned ids. | A new file with two id fields and an unknown field is refused. |
| `--billed-rows` followed a failed send. | A registered version ignored the option. | It is refused if the cluster lacks a declared row. |
| An edited copy got a new name. | Only files without a name were compared with samples. | It is refused if it has most sampled rows of another file. |

- **Not chosen.** Obeying `--billed-rows` after a failed send: other refusals advise that option, and the unsent rows would then be lost. Refusing a named file for one sampled row: overlapping files are plain use.
- **Tests.** `FileRegistrarTest`, `regressions/rebuilt_jar_changes_assigned_ids.py`.
- **Cost.** One more pass over a named file. Such new usage needs `--billed-rows 0`. The first fix needs nodes of this release, at any feature level.

## Added ids without a name, excerpts and half-edited copies

- **Cause.** Records with ids were compared with nothing, a named file with no filter, and a copy needed most of a sample.
- **Fix.** With `--assign-ids`, records with ids are hashed without their id fields and compared with the samples. A quarter of a sample refuses a file, named or not.
  A new named file is refused as an excerpt if the filters' measured false positive rate makes a chance match less likely than 1 in 10,000.
- **Tests.** `FileRegistrarTest.refusesAnUnnamedFileWhoseRowsHaveGainedIds` and `FileSummariesTest.refusesAnExcerptOrAHalfEditedCopyUnderANewName`. Two older tests expected such files to be billed, and now give `--billed-rows 0`.
- **What remains.** The registry is bounded and the rows are not, so it cannot find every repeated row. It misses a named excerpt that is too small for what is left of its original's filter,
  and a copy that keeps under about a quarter of the rows.
- **Cost.** `--assign-ids` needs a leader even if every record has an id. A named file takes two more passes.

## Added ids without `--assign-ids`

- **Fix.** Every send with a gateway's credential compares its records with the samples, if a leader answers at once. Corrections and records under assigned ids are left out, because exports rightly repeat a file's rows.
- **Tests.** `regressions/file_with_added_ids_is_billed_again.py`, which failed without the fix, and `FileRegistrarTest.acceptsCorrectionsOfRegisteredRows`.
- **Cost.** One read of the summaries for each send, and one more pass over the file if any is registered.
- **What remains.** A site's credential cannot read the registry, and a file with ids must be accepted without a leader, so those sends are not compared.
  A copy with few of the rows (`known-bugs/partial_copy_is_billed_again.py`) and a small excerpt can miss every sampled row. Finding them needs a stored hash of every row, which the registry in the coordinators' heap cannot hold.

## That check refused files for one equal row

- **Found by** an independent, model-run trial of that fix. A registered file of up to 7 rows with one equal row got a file with ids refused, even its unchanged resend.
- **Fix.** Without `--assign-ids`, a file passes if all of its ids are accepted, and one match counts only in a file of up to four records.
- **Test.** `regressions/file_with_ids_and_equal_rows_is_sent.py`, an extension of the trial's script, which failed without the fix.
- **Cost.** A single registered row that returns with an id in a larger file is billed again, because it cannot be told from equal usage.
