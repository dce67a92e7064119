# `flush` returned before an earlier future was done

An independent, model-run check of the clients saw it in 51 of 658 calls. The records were acknowledged, but `isDone` was still false.

`flush` waited for an internal future, of which the caller has a copy that completes a moment later. It now waits for a signal that follows the copies and their callbacks.

`TallyClientTest.completesEarlierFuturesBeforeFlushReturns` shows it.
