# The Python client reported a stored frame as refused

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** A paused worker held a frame, and the next worker refused it, because the credential file had been replaced with another site's. The caller's retry got new ids, and billed 300 records for 200.

**Cause.** `send_frame` treated every refusal as final, and dropped the batch.

**Fix.** After an earlier attempt, also an interrupted one, the error has `unfinished_batch`, and `send_records` refuses new records until that batch is sent. An invalid frame stays final, because every worker refuses it.

The Java client needs no change, by reading: its caller holds the ids in a `NumberedBatch` or chose them, and a spool keeps a refused frame with its ids. Its manual now says to resend with the same ids.

**Test.** `regressions/python_refusal_follows_stored_frame.py` billed 300 without the fix. It costs nothing.
