# `tally send` made rows of a large file late

An independent, model-run test of the clients sent 6 million rows, ordered by site, to a job with windows. Up to a million were rejected as `late`. `send` ordered each chunk on its own, so a stream that began in a later chunk did not hold the watermark.

`send` now redistributes such a file into buckets of about 131,000 rows by event time. Sending every stream's first record ahead would hold the watermark only until `watermark_idle_timeout`. The cost is a second temporary file and two more passes over the first.

The first fix never let a stream's sort key fall. An independent, model-run check found that 20 rows dated ahead then made 87,262 others late, and that a file without ids, which is one stream, was not sorted at all. A key that follows the least of the next 16 times would send a site's last rows first. Each stream now gets the keys closest to its times that fit a limit on added runs, because each run may open a sequence gap. A stream with more disorder, such as one in random order, keeps the file's order.

`EventTimeSorterTest` shows it.

Of 3 million rows in random order, 1,717,628 were therefore late. `send` now reports its unsent rows to the leader, [as the Kafka source does](bug-kafka-backlog-late-records.md). The report dates from the first chunk that is ahead of an unsent row, so a sorted file still closes its windows as it goes, 2 s later. It costs two requests to each coordinator, and the open windows of an unordered file. Rows can still be late if the send takes longer than `watermark_max_lag` or reaches no leader. See `ExampleJobsIT.sendMakesNoRowOfAnUnorderedFileLate` and `WatermarkHoldTest`.

With that alone, 54,949 of 2 million rows that an independent, model-run test had ordered by user were still late: the final report released the watermark for the very batch that held the last rows. A finished source now counts for one more allocation. See `SourceBacklogsTest.releasesAWatermarkOnceEverySourceHasDeliveredWhatWaitedAtItsTime`.

An independent, model-run check sent 7 million rows, of which 1% were hours old, to workers with heaps of 384 MiB. The hold kept every window open, and all input was refused. Ending it at `state_memory_low` failed: memory was full 1.6 s later, and two workers ran out of heap. The leader now answers each report with the state's memory usage, and `send` ends the hold, with a warning, once the state has taken a quarter of what was free. Rows can then be late again, which remains open (the former script `unordered_file_exceeds_hold.py`). A complete sort would open a sequence gap for each displaced row.

Without the hold, 4,518,560 rows of that file were late, against 38,672 in the release that does not sort. No key exceeded the time of the same rank, so the first rows of each chunk got the times of its delayed rows, and were sent hours early. The keys now follow the longest ordered subsequence, and 50,590 rows were late. See `EventTimeSorterTest.frequentDelayedRowsDoNotReorderTheOthers`.

The same check killed a send and repeated it at once, and 2.2 of 4 million rows were late: the repetition reported a new backlog, which released the first run's watermarks. Its leading chunks, up to the count of duplicate ids, now have an unknown age. A repetition after the first run's report has expired can still have late rows. See `WatermarkHoldTest.reportsAnUnknownAgeWhileAResentChunkIsAheadOfAnUnsentRow`.

An independent, model-run test showed that a restart of the cluster ended the hold: a new leader reported no state, so the old state looked like growth. The hold now ignores a leader that lacks a size (`WatermarkHoldTest`).

Before it sends anything, `send` now estimates the state of the windows that the hold must keep, from a sample of the file's keys and windows (`HeldWindowEstimator`). Above half of the state memory the file is refused. Up to half of the free memory, the hold lasts until three quarters are taken. The cost is one more sort of a file that is large enough to matter. See `HoldMemoryCheckTest`.

Still open: a filter or a computed key would require running the job in `send`, and an upper bound would refuse files that are billed correctly today. The refusal ignores the state that exists, because that includes the windows of an interrupted send of the same file. Both cases keep the warning.

For a job with a filter, `send` now uses that upper bound to extend the hold, but never to refuse. Of 8 million rows of 10,007 subscribers, 1,264,535 were rejected before and none after (`HoldMemoryCheckTest.extendsHoldIfTheWindowsFitEvenWithoutTheJobsFilter`). It costs such jobs the additional sort. With 100,003 subscribers the windows do not fit, and 3,343,180 rows were rejected; the script now uses that file.

An independent, model-run test of the clients stopped two of three workers during a send. The survivor's usage doubled, the hold ended, and 5.4 of 6 million rows were late. Only the growth of the total state counts now (`WatermarkHoldTest.continuesWhenTheSameStateMovesToFewerWorkers`).

An independent, model-run check found three faults of the estimate. It counted rows that were billed already, so 100,000 rows appended to 3 million were refused. It now omits as many leading rows of each bucket as the cluster has ids of it, which is exact for one growing stream; listing the ids could take a request per row. It counted 8 bytes for a string key, so a file with keys of 81 bytes was accepted and had 45,338 rejects; it now adds each sampled key's length.
And its advice to sort failed for rows with ids: each sorted row opened a sequence gap, and the file advanced by 28 rows per second, as it does under format version 2. The advice now names the two limits to raise first. With those, with more heap, and with a sorted file without ids, all 3 million rows were billed. See `HoldMemoryCheckTest`.

Two limits of the hold remain open (the former script `send_without_watermark_hold.py`). Of 3 million rows in random order, 1,544,174 were rejected with a `watermark_max_lag` of 1 s, and 2,802,486 when `send` reached only the workers. None was while the coordinator was down for the whole send. `send` cannot tell the last two cases apart, so waiting for a leader would refuse files during an outage, and a report through the workers needs a new message in the site protocol; neither was built. A hold beyond that option was tried: its case had no reject, but one stuck source then keeps every window open for ever, and `SourceBacklogsTest.waitsForAStuckSourceOnlyUpToTheLagLimit` failed. It was not kept.
