# `ledger follow --to-batch` passed a batch that its reader never stored

**Found by** an independent, model-run test of billing.

**How it showed.** The reader failed while storing the last batch. The next run printed nothing, and the copy kept 200 of 300 rows.

**Cause.** At the end of the feed, an empty pipe counted as proof that the reader was done. On a socket, every batch counted as read at once.

**Fix.** On a pipe, the cursor stays at the last batch with rows, whose repetition is harmless. `--cursor` refuses a socket.

**Test.** `AuditIT.followDoesNotPassRowsThatItsReaderLeftInThePipe`, whose last assertion had required the bug.
