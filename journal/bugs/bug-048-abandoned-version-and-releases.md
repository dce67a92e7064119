# Workers kept parts of an abandoned history

Independent, model-run tests of the operator's tools, of jobs and of the cluster found this. After `resolve-fork`, running workers billed with an abandoned
job version while `job status` showed its replacement. Restarted workers hid planned blocks, so that the loss of one domain stopped billing.

A resolution uses version numbers again, and plans blocks that the abandoned history had released. `VersionedJob` cached programs by version number, and
`PoisonDetector` its failure counts. The file `retained-blocks` did not say which history had released its blocks.

Both caches now use the whole `JobVersion` as their key. The list of retained blocks stores its history number, holds only that history's releases, and is
ignored in any other. A worker takes no repair copy until its `history` file has the new number, which delays repair after a resolution by one write.

`JobLoaderTest.distinguishesVersionsWithEqualNumbers` and `BlockStorageTest.ignoresReleasesOfAbandonedHistoryAtRestart` fail without the fix.
