# Hashes of logical values

The output hash covered each shuffle block's CRC and each range's encoded summary. An archive that verifies such hashes would have frozen the shuffle's encoding for its whole retention. The engine already keeps three layouts of rejects for that reason.

From plan version 4 the chained hash covers changed and final rows, rejects, filter counts and the processed count, all as values. Dropping the CRC alone would have hidden a nondeterministic map step whose result reaches only private fields. So a job with functions or expiry also hashes its decoded shuffle rows. A job with only built-in aggregates pays nothing more, since its output is its state. The CRC stays in the control totals, where it sums to 0.

The chained hash belongs to one partition, so it cannot verify a restore to another partition count. `ControlTotals.row_digest` can: it is a sum over the rows that the batch changed. It omits the final rows of a sweep, because a sweep's progress depends on the size of each table. A digest of the whole state would differ for the same reason.

The first version summed the shuffle rows without their order, and identified a reducer's reject only by its range. Of 12 kinds of nondeterminism, the hash with the CRC detected 11 and that version 7. It missed, among others, a replay that rejects another record of the same key, after which the published reject is also in a private sum. Rows and reducer rejects are now hashed with their index among the partition's rows of the batch, which depends on no encoding or chunk size. Two kinds remain undetected: a keyed function that writes another private value, until that reaches an output, and a filter that drops another of a site's records with an equal effect.
