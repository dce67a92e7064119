# A fork remained after a restore was undone

The recorded histories of an independent, model-run test of the core showed this once, at `2397f280`, on an overloaded machine. The same seed had passed at `84e0fcca`, but a seed does not fix the timing.

After many other faults, the coordinators were backed up at batch 88, the job was upgraded, and the backup was restored at batch 106. The cluster detected the fork. The coordinators then got their newer directories back, but 120 s later the fork alarm still refused input and reads. No read before the stop was wrong; the final totals could not be checked.

The cause is unknown. `b1c4b102` changed what restarted coordinators do, and has not been ruled out. The bug is open, with no fix and no test.
