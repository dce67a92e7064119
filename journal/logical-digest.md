# Hashes of logical values

The output hash covered each shuffle block's CRC and each range's encoded summary. An archive that verifies such hashes would have frozen the shuffle's encoding for its whole retention. The engine already keeps three layouts of rejects for that reason.

From plan version 4 the chained hash covers changed and final rows, rejects, filter counts and the processed count, all as values. Dropping the CRC alone would have hidden a nondeterministic map step whose result reaches only private fields. So a job with functions or expiry also hashes its decoded shuffle rows. A job with only built-in aggregates pays nothing more, since its output is its state. The CRC stays in the control totals, where it sums to 0.

The chained hash belongs to one partition, so it cannot verify a restore to another partition count. `ControlTotals.row_digest` can: it is a sum over the rows that the batch changed. It omits the final rows of a sweep, because a sweep's progress depends on the size of each table. A digest of the whole state would differ for the same reason.
