# A spool reported records as published that it had deleted unconfirmed

Independent, model-run tests of the clients saw `awaitPublication` return while no ledger ran, and lost 160 of 800 records without a report after 80 starts. A deleted file of unconfirmed records went unreported too.

The spool took "no longer retained" for "published". `EvictedIds` now keeps the ids of what is deleted for space, in memory and in the state, and the queries cover them. A missing id is a reported loss.
If the ids exceed their bound, `awaitPublication` throws, but `flush` does not: a small spool of a gateway evicts in ordinary use.
A start merges the smallest files once there are more than 32, instead of deleting the oldest above 64. The check for missing files covers those with retained entries.

Reading found two more cases. One refused frame took all frames of its site in that file out of the queries, and a refused frame that was acknowledged later was never queried.
The state now lists the refused ids, in a trailing field that 0.4.0 ignores, and the later acknowledged ones join the evicted ids.
Tests: `SpoolTest.resendsTheLostFramesOfASiteWithARefusedOne` and `reportsTheLossOfARefusedFrameThatWasAcknowledgedLater`.

Cost: an eviction reads its file first, and a state holds up to 1,024 ranges. Tests: `SpoolTest.awaitsThePublicationOfEvictedFrames`, `evictsTheOldestAcknowledgedFramesForNewOnes` and `retainsTheFramesOfManyStarts`, and `SpoolAccidentTest.reportsMissingFileOfUnpublishedRecords`.
