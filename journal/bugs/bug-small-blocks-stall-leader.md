# A backlog of small blocks stalled the leader's main loop

**Found by** a model-run trial, in which the drain of 940,000 blocks had 13 elections on an overloaded machine. It was seen once.

**Cause.** Not proven. In a unit test with that many fetched blocks, each `RunCollector.hasBacklog` took 70 to 290 ms of CPU time and allocated 293 MB, because it rebuilt their intervals block by block. An allocation calls it at least four times.

**Fix.** The intervals are kept, and the call takes under 1 ms. Counting the fetched runs and finding their earliest event time still take 25 to 125 ms each at that size. The trial was not repeated.

**Test.** `RunCollectorTest.detectsBacklogWithoutCopyingFetchedBlocks`.
