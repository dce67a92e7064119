# A Kafka reject kept only the start of its message

Found by an independent, model-run test of the connectors. Of 50 records in one JSON array, the reject kept 8, and the offset was committed.
With the default options, one record without an id stopped its partition until retention deleted the valid records behind it.

**Cause.** A position gives one id, and a reason holds 4,096 bytes. `stop` was the default because a reject lost text.

**Fix.** `RejectedText` splits the text into apparent records and parts of 2,048 bytes, and `MessageRejects` gives each a reject. The first keeps the position's id, so a message
that release 0.4 rejected is still a duplicate. The others get ids from the position and the content, under a second site id, because the registry lists all streams of the topic's own site. The default is now `reject`.

**Tests.** `FrameEncoderTest`, `regressions/kafka_reject_truncates_records.py`.

**Cost.** A message with several rejects opens a stream. A topic without any ids now becomes rejects unless the first run has `--missing-ids=offset`.

**Open.** Another independent, model-run test found that those streams count toward `max_site_openings_per_hour`. Past that limit, the rejects and the group's commit wait, with the alarm `site_openings_limited`
(`known-bugs/overflow_rejects_stall_commits.py`). No fix was tried.
