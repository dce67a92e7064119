# A repeated `send --assign-ids` confirmed rows that a restore had lost

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A send was repeated during an outage of the archive, and the cluster was restored while it waited. It reported `"published": true` for 1,000 rows, of which none was billed.
- **Cause.** A send skips the rows whose ids have a plan, and only waited for the publication of any batch. A restore discards unpublished plans.
- **Fix.** After the publication, the command asks the leader for the skipped ids again, and sends the file from the first missing one.
- **Test.** `regressions/repeated_send_confirms_lost_rows.py`.
- **Cost.** Two more requests to the leader for a repeated or grown file.
