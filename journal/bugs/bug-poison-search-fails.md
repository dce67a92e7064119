# The search for a poison record failed, or blamed valid records

Independent, model-run tests of the engine found three cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an appended field, one poison record stopped billing. | The child process compiled the batch's version as version 0, and so misread the blocks' added columns. | The request has the input field count of version 0. | `ProcessSandboxTest.findsPoisonRecordOfAVersionWithAnAppendedField` |
| Beside 2 million keys with equal values, one poison record stopped billing. | The child's heap was sized from the packed state, in which equal values take no bits. | The child also gets twice the heap that the state takes in the worker. | `regressions/poison_beside_equal_state_stops_billing.py` |
| One poison record in a later stage got the next 50 records of its key rejected. | The earlier stage had computed their rows with the poison record applied. | A search reports only the first finding from each partition of the previous stage. | `ForwardedRowsTest.isolatedRunBlamesNoRecordThatFollowsAPoisonRecordOfItsSource` |

The cost of the last fix is one search for each poison record that shares a pair of partitions with another. In an independent, model-run test, 100 later-stage poison records of one key took 70 s, against 7 s on release 0.4.0 (one run each, on a shared machine). Reporting only one record of a whole batch would be exact, but would stall a batch with 100 poison records for half an hour.
So a valid record can still be rejected, correctably, if a poison record spoils its row and the two reach different partitions of the failing stage.
