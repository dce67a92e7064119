# Clients inferred what their caller or peer had not said

Four bugs had this cause. Each fix asks for the fact or refuses.

## A repeated send was billed twice

A call that assigns ids [cannot tell a repetition from equal new usage](bug-repeated-send-and-passed-cursor.md). `assignIds` now returns an immutable
`NumberedBatch`, and sending that is idempotent. Python has `assign_ids` and `send_batch`.

| The one-step call | Result |
|---|---|
| Delete it | Breaks every site program, including the correct ones. A program can still assign ids twice. |
| Java: deprecate it (chosen) | An interrupted call has sent nothing. The client cannot see a timeout of the caller's own wait, so a repetition still declares new usage. |
| Python: refuse it after an interrupt (chosen) | The call blocks, so the client knows that its outcome is unknown. The error carries the batch. Refusing only equal records would miss a buffer that has grown. |

## A cursor passed a failed send

`CursorFailures` and `CursorFuture` (128 lines) guessed from the thread that had seen a failure whether a later cursor was meant, and needed five corrections.
A send now names the cursor from which it continues, and the spool compares it with that of the last accepted send. That also refuses a repetition, so this call can
still assign ids, and a failed one leaves no gap. The call without a previous cursor is deleted: its recovery could not work without the guess, and a compile error is better than a stalled agent.

## Records went to another cluster

Workers of site protocols 1 and 2 name no cluster. The clients now speak only version 3, and treat an older worker as unavailable, so nothing is refused or lost.
That alone left a hole: a spool of an earlier release has learned addresses and no id, and the client sent to any cluster there. Without an id or TLS, it now uses only configured receivers.

## The follower's cursor passed buffered rows

`ledger follow --cursor` counted the bytes in its pipe and looked up its reader in `/proc` (133 lines). Neither shows that a row is stored. It now requires a regular file,
which it syncs. A terminal is refused too, since a program may read it. After a partial line, it starts a new one.

## Replaced tests

| Before | Now |
|---|---|
| Seven tests of threads and received failures in `SpoolAccidentTest` | `cursorDoesNotPassAFailedSend` and the three after it. No call of `findCursor` or `join` lets a send pass. |
| `SiteClientTest`: the fallback to versions 1 and 2, and frames without length classes | `sendsNothingUntilAWorkerSpeaksVersion3`, `encodesFramesWithLengthClasses` |
| `SpoolTest.reachesALearnedWorkerOfAClusterWithoutId` | `sendsNothingToAnotherClusterWithoutAKnownClusterId`, which was expected to fail |
| `PythonClientIT.assignsNewIdsToAnUnchangedListAfterAnInterrupt` | `assignsNoNewIdsUntilAnInterruptedSendIsFinished`, `repeatsAnInterruptedBatchUnderItsIds` |
| `FeedOutputTest`, and two tests of pipes in `AuditIT` | `followMovesItsCursorOnlyPastWholeLinesInAFile` |
| `repeated_call_bills_twice.py`, `follow_cursor_passes_buffered_rows.py` | The same triggers and totals. The first handles the refusal, and the second run of the other writes to a file. |
