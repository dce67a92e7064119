# A truncated Kafka log released the watermark

Found by an independent, model-run test of the connectors. After a broker's power loss, ten unread messages became `late`.

**Cause.** A commit at or past the log's end counted as delivered before any consumer had compared the log.

**Fix.** A commit past the end counts as nothing delivered. For one at the end, `CommitVerifier` reads the last message once after a start or an outage. `--until-caught-up` waits for the same check.

**Tests.** `CommitVerifierTest`, `regressions/truncation_releases_watermark.py`.

**Cost.** One more fetch of each idle partition at the start.
