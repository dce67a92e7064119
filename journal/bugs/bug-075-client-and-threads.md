# The client misbehaved with several threads

An independent, model-run test of the clients found three faults.

With a spool, `flush` waited for a moment with nothing in flight, which another sender never allowed. It now waits for the log position of the sends before it.

Threads took sequences under a lock and queued their frames outside it, so reordered frames used up the site's limit on gaps. The event loop now numbers the frames as it queues them, so a failed or interrupted send leaves no gap either.

`close` on an interrupted thread skipped the release of the spool's lock. It now clears the interrupt while it closes, and restores it.

`SpoolAccidentTest.releasesTheLockWhenClosedOnAnInterruptedThread`, `SpoolTest.drainAwaitsOnlyEarlierFrames` and `TallyClientTest.interruptedSendUsesNoSequences` show it.
