# A Kafka record with escaped or single quotes was billed twice

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** A producer serialized a record twice, or sent Python's `str(dict)`. The reject was no `possible_copy`, so its correction was billed beside the site's resend, in either order.

**Cause.** `RejectedText` and `RejectedMessageIds` recognized an id field only in plain double quotes.

**Fix.** Both match the names in any quotes or none. `send` searches only the reason's value, because the error before it may quote a truncated number. The id under which a message is rejected is unchanged.

**Tests.** `FrameEncoderTest.marksARecordWithEscapedOrSingleQuotesAsAPossibleCopy` and `CorrectionCheckTest.findsAnIdWithEscapedOrSingleQuotes` failed without the fix.

**Cost.** An undecodable message with the word `sequence` needs `--bill-anyway`. A reject that is already stored keeps its reason, but `send` now finds its ids.

**A bug that this fix caused.** An independent, model-run trial found at e51fb7c7 that `"cdr-sequence": 7` before `"sequence": 0` hid the id, so the correction was billed beside the resend: `RejectedMessageIds` took the first match of the looser pattern. It now prefers the exactly quoted name, and checks every combination of up to 8 values for each field. Without quotes, a similar name can therefore cause a refusal. `CorrectionCheckTest.findsAnIdAfterASimilarFieldName` failed without the correction.
