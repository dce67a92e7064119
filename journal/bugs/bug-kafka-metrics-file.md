# A failed write of `--metrics-file` ended the Kafka source

An independent, model-run test of the clients filled that file system for 3 s. The source exited with "No space left on device", and named no path.

The exception left the status loop. The source now logs one warning with the path, and tries again every second; the alert for a stale file covers the rest.

`KafkaIT.continuesIfItCannotWriteItsMetrics` shows it.
