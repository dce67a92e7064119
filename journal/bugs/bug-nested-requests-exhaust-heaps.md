# Nested lists and JSON bodies ended a coordinator

**Found by** the model that fixed [other large requests](bug-http-requests-exhaust-heaps.md), as a lead from reading. Seven requests of 8 or 16 MB each ended a coordinator of 128 MiB.

| Request | Cause | Fix |
|---|---|---|
| A JSON list in a change of members or of the feature level | The whole body became a tree. | 413 above 64 KiB. |
| Lists in the payload of an upgrade, a lookup chunk or a reversal; packed guards; unknown fields inside a registry change | Only top-level fields were counted. | `RequestLayout` counts the fields at every depth, up to 400,000, before they are parsed. |
| A protobuf group | A group counted as one field. | Groups are refused; no message has one. |

Descending into every length-delimited field would need no layouts, but encoded rows can look like a message, so valid tables could be refused.
Text bodies of 16 MB (an archive URL, a backlog's age) and 2 million packed fingerprints were already refused without an exit.

**Tests.** `regressions/nested_requests_end_no_node.py` got seven exits without the fix. `RequestLayoutTest` accepts the largest valid lookup chunks.

**Cost.** A payload is scanned once more. A new message field in a request needs an entry in `RequestLayout`.
