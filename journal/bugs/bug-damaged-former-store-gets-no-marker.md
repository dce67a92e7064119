# A former store without its last manifest gets no move marker

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The archive was moved away from a store that had returned from a snapshot. A restore from that store succeeded with 100 of 300 records, and named no move.

**Cause.** The leader took a missing last manifest for a store that had been emptied and reused.

**Fix.** A store is also marked if its last manifest is a batch of this cluster from before the move, which a reused store cannot have. It gets no claim, because the chain's end is missing.

**Test.** `ArchiveIdentityTest.marksAFormerStoreThatLacksItsLastManifest`; one of its four seeds failed without the fix.

**Cost.** One more listing and read for each marker.
