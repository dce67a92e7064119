# The loss of a large failure domain crashed every other worker

Found by an independent, model-run test of the core. With one domain of 63 workers with 63-character names unreachable for 5 s, every live worker exited with "payload length=4197 must be at most 4076", and again at each start.

The [fence](bug-restart-beside-dead-worker.md) caused it. It lists the unreachable workers by name, and each worker stores it in its `history` file, whose slots had one page.

A slot now takes as many pages as its value needs. Refusing to log a large fence would have been smaller, but would have withdrawn the fence from the largest clusters.

`TwoSlotFileTest.storesValuesOfSeveralPages` shows it.
