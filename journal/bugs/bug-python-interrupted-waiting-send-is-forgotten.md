# An interrupted `send_records` that waited for another thread left no unfinished batch

- **Found by** an independent, model-run test of recent fixes, at commit fbaac9bb.
- **Symptom.** The next call raised no `UnfinishedSendError`, so a program that relies on it billed 300 of 400 records. `send_records` also refused an iterator.
- **Cause.** The [fix of the sequence gap](bug-python-failed-send-leaves-gap.md) took a lock before it assigned the ids, outside the `try`, and called `len(records)`.
- **Fix.** The call copies the records first. An interrupt during the wait assigns their ids, and keeps the batch as unfinished.
- **Test.** `PythonClientIT.keepsTheRecordsOfASendThatIsInterruptedWhileItWaitsForTheLock`, `PythonClientIT.sendsTheRecordsOfAnIterator` and `regressions/python_interrupted_waiting_send_is_forgotten.py`. Each failed without the fix.
- **Cost.** If the other thread's send is then refused, its sequences stay a gap.
