# A failed `send_records` of the Python client left a sequence gap

**Found by** an independent, model-run test of the clients and connectors, from the code.

**How it showed.** After a call failed on a value or a refusal, the next one skipped its sequences, which `audit gaps` would report as missing records.

**Cause.** The ids are assigned before the send, and were never taken back.

**Fix.** The next call gets the same sequences if no attempt may have stored them. Calls of `send_records` assign their ids one at a time, as they already sent. The gap stays if the program has called `assign_ids` meanwhile.

**Test.** `PythonClientIT.leavesNoSequenceGapAfterSendsThatStoredNothing` failed before.
