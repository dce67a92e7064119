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
- **What remains.** Added ids are noticed only under the file's name. A file with two or three misspelled id columns, a copy with half its rows edited, and an excerpt under a new name look like new usage.
- **Tests.** `FileRegistrarTest`, `regressions/rebuilt_jar_changes_assigned_ids.py`.
- **Cost.** One more pass over a named file. Such new usage needs `--billed-rows 0`. The first fix needs nodes of this release, at any feature level.
