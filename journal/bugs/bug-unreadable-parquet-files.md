# Intact Parquet files could not be read

**Found by** independent, model-run tests of disputes, of unusual input shapes, and of failures that other systems have reported.

**How it showed.** `records get`, `records reverse` and `send --replace` failed for good after an export, or crashed.

| Trigger | Cause | Fix |
|---|---|---|
| A record omits an optional digits field | The writer stores 0 as an empty string, which the reader refused. | The reader takes it as 0. |
| A file has 3.3 million intervals of ids | The footer holds them, and the library reads at most 100 MiB of it. | The reader's limit is the file's size. A file ends with the batch that brings it to 500,000 intervals, so that other programs can read it too. |
| The temporary directory has `noexec` | The default Zstandard codec loads a native library from there. | `JavaZstdCodec` uses aircompressor, which was already on the class path. |

**Failed attempt.** With the default codec, setting the footer's limit ends in a `NoSuchMethodError` of the substitute for Hadoop's `Configuration`.

**Tests.** `ParquetRowReaderTest`, which runs without the native library.

**Cost.** No format changes: each release reads the other's files. The Java codec's speed was not measured. Kafka's client still loads native libraries for Snappy and Zstandard.
