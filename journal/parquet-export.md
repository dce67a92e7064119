# Parquet exports

An invoicing system or a warehouse needs typed rows; CSV loses a subscriber id's leading zeros in most tools.

| Option | Result |
|---|---|
| `parquet-floor`'s own writer | Not used. Apache's `ParquetWriter.Builder`, which it wraps, takes any stream and footer metadata. |
| Apache's writer, with `parquet-floor`'s substitutes for the Hadoop classes | Chosen. It adds 10 MB of JAR files beside the compression libraries that Kafka already needs. Only `tally ledger` and `tally audit` have them on their classpath. |

DuckDB reads the files in the tests. An export of 999,452 rows of `usage-totals` took these times for the whole command, alternately, at a load average of 120 to 190:

| Format | Bytes | Seconds | CPU seconds |
|---|---|---|---|
| CSV | 34.6 million | 1.6, 2.4, 3.0 | 3.4, 4.2, 3.8 |
| Parquet with Zstandard | 13.9 million | 2.9, 3.8, 5.6 | 8.4, 8.8, 9.6 |

An empty export took 1.0 and 1.5 s. Parquet's column writers and other encodings were not tried.
