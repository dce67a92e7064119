# Refused frames ended a client whose disk was full

A model-run test filled a spool's 4 MB file system with the records of two sites, one of which the credential did not cover. The client failed with "No space left on device" at each start. Nothing was lost.

Refused frames were appended without a check for space. They now wait in memory, with the completion of their entries, and the spool reads nothing more until they fit. `lastProblem` names the full disk, and the client continues once there is space.

`SpoolTest.holdsRefusedFramesWhileDiskIsFull` shows it.

An independent, model-run check then let a spool fill its own 16 MiB disk, with every fourth frame of a refused site. Only 693,000 of the other site's 1,395,000 records were billed, also after restarts.
The store wrote all waiting refusals or none, and had no room to copy those of even one file.

It now stores the refusals that fit, deletes the files that they complete, and repeats. New records leave one file's size free, and files are smaller on a disk below `maxBytes`. That costs up to a 16th of such a disk, or 128 KiB if that is more.
The spool still waits for space if another program or an earlier release has filled the disk, or if the refused frames and their reasons need more than their file did.
See `SpoolTest.drainsAfterFillingItsDiskIfSomeFramesAreRefused`.
