# Rejects filled every coordinator's disk

Found by an independent, model-run test of the core. With coordinators on smaller disks than the ledger, one site's rejects stopped all three, and could then not be dismissed.

The reject budget knew only the holder's disk, and each shard counted all of that.

Coordinators now report their space for each shard, and the budget is at most a quarter of the least. Shards divide their node's disk too. The cost is that one coordinator's full disk refuses the sites with many open rejects.

`SmallDiskTest.refusesASiteBeforeItsRejectsFillTheCoordinatorsDisks` shows it.

An independent, model-run test of the fix found that a stopped coordinator's full disk kept refusing input. Only coordinators that answer now count; the test's last step shows it.
