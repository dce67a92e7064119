# `tally send` took hours for a file that was not in sequence order

An independent, model-run test of the clients sent one stream of a million rows, ordered by subscriber. After 21%, it continued at about 60 rows a second.

Rows were grouped by id only within a chunk, so the first chunk opened about 250,000 sequence gaps, and the site reached `max_site_openings_per_hour`.

`send` now counts these gaps while it checks the file. From 1,000 on, it redistributes the rows into buckets of ascending ids, which costs a second temporary
file and two more passes. A job with windows still gets the rows by event time, so a file whose sequences are unrelated to its times can reach the limit.

`IdSorterTest` covers the sort.

An independent, model-run check sent a file with gaps in which the rows were repeated, which took 30.6 s instead of 3.4 s: sorting interleaved equal ids into frames of two rows.
A bucket's repetitions now follow its first occurrences, in runs of their own. `IdSorterTest` covers it.
