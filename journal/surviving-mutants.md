# Tests that notice small bugs

Fifteen one-line bugs, among them a missing `fdatasync`, passed every unit test and 600 simulator seeds; model tests and a trace of system calls now fail on each.

## The problem

A review of 0.1 ran PIT on the data plane (1,282 of 1,617 mutants killed) and planted 19 harmful bugs at surviving lines. The simulator caught 4.
It has its own disk, so it cannot see a real file that is never synced, and `kill -9` keeps the page cache, so the process tests cannot either.
Its jobs used no `flatMap`, `process`, expiry or sliding window.

## What catches each

Each bug was applied alone to `5eb8b31`, and only the named test was run; it failed every time. Two lines had changed since the review, and got the equivalent bug.

| Bug | Test |
|---|---|
| A file is never synced; a directory is never synced | `SyncCallsIT`, which runs a cluster under `strace` |
| A `flatMap` record is applied in part; `min` and `max` restart at 0; a rejected record's `clearState` reaches the ledger; an increment omits changed strings | `EngineModelTest` |
| String keys with equal hash tags merge | `TableModelTest` |
| A log accepts an append, or a sync, after a failed sync | `RecordLogModelTest` |
| Recovery drops the index changes made during an image | `FileSinkModelTest` |
| Functions see batch 0; required outputs go unchecked; a table that a plan of 0.1 drops keeps its rows; the output hash ignores strings; filtered records are charged to the wrong site; a reseed keeps one chunk | `KeyedStageTest` |

## What failed

- The first test of the output hash compared two string *keys*, and the mutant survived: the hash also covers the shuffle's checksum, which the keys change.
  It now compares two string *values* under one key.
- The review's threaded sink test reaches the lost index changes only by chance, and never reopens the sink. The test now publishes a batch from
  inside the disk write of the image.
- The model tests run at most a third of the review's seeds, to keep the suite short.
