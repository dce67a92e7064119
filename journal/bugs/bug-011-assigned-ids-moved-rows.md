# Assigned ids billed moved rows twice

Independent, model-run tests of the clients and of the manual's admissions found that `send --assign-ids` billed the last rows again after an insertion, billed a whole file again after its first row was corrected, and turned a second file with the same first row into conflicts. An id is a position in a stream that the first row names, and `send` knew nothing of what it had sent before.

`send` now stores markers as ids without records: the row count with a hash of those rows, and the eight least hashes of single rows. It refuses a file that has unused positions and does not start with the rows sent before, an unnamed new file that has a marked row, and an unnamed file that shares little but its first row.

Sending the overlap first and awaiting its verdicts would fail once the originals are gone. Requiring `--source-name` would stop every existing caller.

The cost: up to fourteen filtered ids per send, and `--allow-changed-rows` for a file that is corrected and grows at once. An unnamed file in which the first and all sampled rows changed is still a new file.

`IdAssignerTest` shows it.

An independent, model-run check found that `audit gaps` listed the markers' site as silent since 1970. It now skips a site that has only correction streams. See `AssignedIdsIT.auditReportsNoSilentSiteForMarkers`.

An independent, model-run test of the clients sent two files and then their concatenation, which billed 300 records for 200: it passed as the first file with appended rows. The appended rows of an unnamed file are now compared with the marked ones too. See `IdAssignerTest.refusesAConcatenationOfSentFiles`.

An independent, model-run check appended 100 sent rows to 2 million, and they were billed again: the sample of the whole file had none of them. The appended rows now get their own sample, from a temporary file of row hashes, which costs 8 bytes per row. The first fix hashed the spooled records, which lack partial ids, and so missed rows that had one. See `IdAssignerTest.refusesASmallSentFileAppendedToALargeOne` and `refusesASmallSentFileWithPartialIdsAppendedToALargeOne`.

A file of format version 2 has no markers, so an insertion billed its last row again. Where no hash covers used positions and the file has unused ones, `send` now resends the old rows first, the last one alone before the others, and asks the leader whether any became a conflict. Refusing all such files would have stopped each growing file at the upgrade.
That costs about four batch intervals per chunk, once per file. The first version also refused a file whose originals were gone or [had padding](bug-008-csv-dropped-rows-and-spaces.md). An independent, model-run check showed that this stopped files that only grow, so `send` now warns, and an insertion into such a file remains open. The leader tracks 4,093 buckets of sites, so another site's simultaneous conflict can refuse a file in error.
See `IdAssignerTest.refusesMovedRowsThatVersionTwoHasSent` and `AssignedIdsIT`.

The same check sent a file with an insertion cut to its old length, and then whole; the old last row was billed twice, because the cut version's hash counted as sent. Another marker now holds 28 bits of the last billed row's hash, and a file in which that row has moved to an unused position is refused. See `IdAssignerTest.refusesAnInsertionThatWasFirstSentAtTheOldLength`.

A later independent, model-run check moved other rows in two such steps, and five were billed twice. The hash of a changed version that bills nothing is now stored only if its last row, or every other row, is unchanged; a marker without the last row shows the latter. A file with corrections in both then needs `--allow-changed-rows` once to grow. The hash of a file that only an earlier release has billed is marked as unverified. When that file grows, its last old row is compared with the original; if it has changed again, all are, so a restored file is no longer refused. See `refusesARowThatMovesToAnUnusedPositionInSeveralSends` and `billsAppendedRowsOfAResentFileOfVersionTwo`.

Still open: a row that is replaced in one send and appended in a later one (`regressions/replaced_row_is_billed_again.py`). Without a hash of every row, that equals a correction that new usage follows, which must be billed.
An attempt stored no hash of a changed version, so that it could not grow. That refused each corrected file that grows later, which the manual allows, and failed six cases of `IdAssignerTest`; it was dropped. A hash of every row would add an interval per record to the id index for ever. A checksum that recovers one replaced row would not cover two, and was not built.

That check also saw the comparison resend the last row twice, for 101 rejects of 100 rows (`resendsEachRowWithoutAnOriginalOnce`), and take 59.5 s of a timeout of 60 s after a worker's death. The cluster awaits such a worker for 60 s, so the comparison's timeout now starts after that time. No test in the suite covers this wait.

An independent, model-run test of the clients sent 10 rows as a trial, and then the 2 million that contain them; the 10 were billed again, because only 8,192 of the new rows were looked up. Every new row of an unnamed file now is, which costs one request to the leader per 8,192 rows. See `IdAssignerTest.refusesALargeFileThatContainsASmallSentOne`.
