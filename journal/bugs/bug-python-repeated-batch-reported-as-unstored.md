# The Python client reported a stored batch as not stored

**Found by** an independent, model-run test of the clients and connectors, from the code.

**How it showed.** `send_batch` was interrupted after its frame was sent, and its repetition was refused for the credential. The error had no `unfinished_batch`, which means that nothing is stored, so a program would send the records under new ids.

**Cause.** Only `send_records` remembered an attempt beyond its call.

**Fix.** The batch itself records that it may be stored. A `ValueError` of a repeated call follows the same rule. That costs nothing. A copy that was made before the first attempt does not know of it.

**Test.** `PythonClientIT.reportsABatchAsUnfinishedIfItIsRefusedAfterAnInterruptedCall` failed before.
