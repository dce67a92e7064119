# `audit record` timed out behind many rejects

An independent, model-run test of billing suspected it. If the site has ever reused an id, the report scans every later reject before its first byte. That took 5 s for 150 million rejects in 424 MB, and the budget is 16 GB, but the command gave up after 30 s, as it did on a slowed ledger node.

It now waits for as long as the node answers a health check every 30 s. Keep-alive frames were rejected, because the status code depends on the scan's result.

`MonitoredReadTest` shows it.
