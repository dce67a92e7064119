# Refused frames ended a client whose disk was full

A model-run test filled a spool's 4 MB file system with the records of two sites, one of which the credential did not cover. The client failed with "No space left on device" at each start. Nothing was lost.

Refused frames were appended without a check for space. They now wait in memory, with the completion of their entries, and the spool reads nothing more until they fit. `lastProblem` names the full disk, and the client continues once there is space.

`SpoolTest.holdsRefusedFramesWhileDiskIsFull` shows it.
