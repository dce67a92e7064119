# The manual contradicted itself

An independent, model-run reading of release 0.4.0's manual found 18 contradictions. Each was checked by reading the later manual, and the code where a row names it. Nothing was run, and no test covers them.
"Ended" means that an earlier change had already removed the contradiction.

| The manual said | But also | Outcome |
|---|---|---|
| No record is lost or counted twice. | Some cases give wrong totals, and `--missing-ids=offset` bills a message that was produced twice. | Still broken in the README's known issues, to which `guarantees.md` links. Under that option, two messages have two ids and so are two records; `kafka.md` warns of it. |
| Totals never go backward. | A credit or a delayed update lowers a row, and SQL can show an old batch after a clock change. | `guarantees.md` defines the promise by the batch. The SQL case is a known issue, and the page links to it. |
| A published batch number never gets another plan. | It can after an undetected restore, and "can mean two batches" after a resolved fork. | The restore is a known issue. Corrected `invoicing.md`: only a restore reuses a number, although `InvoicePositions` refuses a bare one after a resolution too. |
| Old directories in several domains stop the cluster. | Two such restores are not detected. | Copies file by file are detected. The runbook links to the known issues for the rest. |
| Only two combinations of faults need an operator. | So do a coordinator's restart while another is down, and a bad sector in a block log. | Still broken. `guarantees.md` names these cases as known issues. |
| An archive restores every published batch. | Not before the first backup, for a pause, or after a gap. | Ended in `guarantees.md`. Added the gap to `backup.md`. |
| Spools and the Kafka source resend by themselves. | Both could drop unconfirmed records. | The source [pauses instead](bug-kafka-unconfirmed-commits.md). A spool that has deleted records reports their loss; added that to `backup.md` and the runbook. |
| `send` returns once the records are in the totals. | It succeeds without publication after its timeout. | Ended: the tutorial states the timeout. |
| A request with two different records under one id gets 400. | Only within one chunk. | Ended: `TextIngest` [compares all chunks](bug-conflicting-rows-in-distant-chunks.md). |
| HTTP 200 means that every record is durable. | Some rows of an export of rejects are left out. | Ended: the response counts them as `skipped_rejects`. |
| A reject is in no total. | A partial record counts in part. | Ended: the glossary and `audit.md` name partly counted records. |
| A rollback needs no change of the directories. | Earlier releases refuse an opened directory. | Ended: a release refuses only a higher feature level. |
| An expiring authority needs a stop. | It rotates without one. | Ended: the runbook names the rotation. |
| An upgrade may append input fields. | Not in a job with stages. | Ended: `schema-changes.md` states the exception. |
| There are two built-in jobs, with five fields. | `session-totals` is a third, has seven, and refuses PostgreSQL. | Corrected `protocol.md` by `SessionTotalsJob.SCHEMA`, and `postgresql.md`. |
| A Kafka hold ends after a run with `--until-caught-up`. | Every other source must have stopped cleanly. | Ended: `time.md` has both conditions. |
| Add a second ledger node. | A cluster created with PostgreSQL and one node cannot. | Ended: `scaling.md` says to create it with two. |
| Batch plans never change. | A replan replaces unpublished ones. | Ended: `architecture.md` says that published plans never change. |
