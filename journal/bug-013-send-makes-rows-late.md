# `tally send` made rows of a large file late

An independent, model-run test of the clients sent 6 million rows, ordered by site, to a job with windows. Up to a million were rejected as `late`. `send` ordered each chunk on its own, so a stream that began in a later chunk did not hold the watermark.

`send` now redistributes such a file into buckets of about 131,000 rows by event time. Sending every stream's first record ahead would hold the watermark only until `watermark_idle_timeout`. The cost is a second temporary file and two more passes over the first. A send so slow that one bucket takes longer than that timeout can still make rows of that bucket late.

`EventTimeSorterTest` shows it.
