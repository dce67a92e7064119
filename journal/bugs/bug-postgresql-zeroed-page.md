# A zeroed PostgreSQL page lowered totals with no error

Found by an independent, model-run test of the clients and connectors. After one page of `total_chunks` was zeroed, which the server's checksums
accept, SQL and HTTP showed 200 of 300 records.

Checksums covered only the chunks that exist, so a key fell back to an older chunk.

Format 3 stores digests, the XOR of the chunks' checksums, in `partitions`, `commits` and `shards`. Views, reads, merges and the scrub compare them,
and check that the two logs have no gap. A difference is XX001, and the usual rebuild follows. A count would not do: an index-only scan counts the
rows of a zeroed page. A partition's digest is split between its row and its latest commit, so that commits and merges still share no lock.

It costs one more query for each group of commits and each read of a partition. A query of `rejects`, `manifests` or `changes` scans the row headers
of its table or log. None of this was measured at full size. The loss of the oldest rows behind `changes` looks like their expiry;
manifests [have a digest](bug-postgresql-damaged-manifests.md). An upgrade computes the digests from the chunks that it finds.

`DataLossTest.servesAndMergesNoTotalsThatLackRows` and the three tests after it show it.
