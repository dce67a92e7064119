# A repeated send was billed twice, and a cursor passed a failed send

A model-run reading of the manual suspected both, and a program with the Java client showed them.

A batch that was sent again after a `flush` timeout, or after `close`, was billed twice, because each call assigns new ids. That was [fixed later](bug-clients-inferred-intent.md)
(`regressions/repeated_call_bills_twice.py`). A fix kept the ids of an unchanged `RecordBatch` after a timeout. An independent, model-run check then
refilled one batch with equal records, and 9 of 10 were dropped as duplicates. The client cannot tell a repetition from equal new usage, and refusing both would stop
a program that sends one constant batch for each event. The fix was therefore reverted: the manual forbids the repetition, and explicit ids make it safe.
Two other designs fail, by reading. A call cannot withdraw a frame that it has written, as in that test, so one that fails only after a withdrawal would ignore interrupts for a whole outage.
An error that carries the pending result does nothing for a program that repeats the call.

Of three pipelined sends with the cursors 1, 2 and 3, the second failed, and the next start continued at 3. Sends with a cursor now fail after such a
failure, until the application calls `findCursor`. That call throws while earlier sends are pending, because their records would be sent again.

The same check found that this stopped an agent that halves an oversized send and retries from the same offset. The block now also ends when `join` or `get` throws
the failure to the sending thread. An agent that catches it and skips the records still moves the cursor past them. One that learns of it in another way must call `findCursor`.

See `TallyClientTest.assignsNewIdsToAnUnchangedBatchAfterATimeout`, `SpoolAccidentTest.cursorDoesNotPassAFailedSend` and the test after it.

An independent, model-run test showed that receiving the first failure also let the cursor pass the sends that were refused after it. `CursorFailures` now waits for every failure (`SpoolAccidentTest.cursorDoesNotPassASendThatFailedAfterTheReceivedFailure`).

An independent, model-run test suspected that `findCursor` on any thread, such as one that logs progress, ends the block. `SpoolAccidentTest.cursorDoesNotPassAFailedSendAfterAnotherThreadHasReadIt` showed it.
A thread whose send failed now stays blocked until it calls `findCursor` itself, or receives the failures.
Another thread of a pool could still pass the failed send after the logging thread's call (`cursorDoesNotPassAFailedSendOfAnotherLiveThread`). Each thread now needs its own call.
At first, any call counted once the threads of the failed sends had terminated, so that a supervisor could read the cursor for a replacement thread. A logger makes the same calls, so the cursor passed the failed send; so it did once such a thread was garbage-collected (`cursorDoesNotPassAFailedSendOfATerminatedThread`). That exception is gone. The cost: if a thread ends without having received its failures, its replacement's sends fail, with a message that says what to call, until it calls `findCursor` itself.

An agent that catches a failed send and then sends a later cursor makes an explicit choice; that is not a bug. The records were never acknowledged, and the sending thread has received the failure, so nothing is dropped silently. A cursor is opaque text, so the client cannot tell a skip from the retry of a halved or corrected batch, and refusing both stopped the halving agent above. An agent also needs a way past a record that can never be valid. `SpoolAccidentTest.acceptsALaterCursorOnceTheSendingThreadHasReceivedTheFailure` shows the behavior.

An independent, model-run check noted that a replacement thread whose own first send fails must call `findCursor` again, even after `join`, because the failure of the terminated thread is still unreceived.
