# `audit gaps` listed completions and Kafka's overflow rejects as missing records

Found by an independent, model-run trial of two earlier fixes. No release had either fault.

| How it showed | Cause | Fix |
|---|---|---|
| The correction of `partial_record` rejects opened gaps. | A tagged stream was omitted only if it derived from a stream of its site, which that of a completion does not. | Completions are always omitted. |
| Two messages with several rejects, 5,000 offsets apart, showed 5,000 missing records. | At most 4,096 unused overflow ids are declared empty. | Overflow streams have a tag, and are omitted under site ids from 2^32. |

**Tests.** `DerivedStreamsTest` and `FrameEncoderTest`. The new cases of the former failed with the fixes disabled, as did the trial's two scripts before the fixes.

**Cost.** The stream id of overflow rejects keeps 39 bits of its hash.

**Open.** A sender that chooses the tag of completions hides its gaps (`known-bugs/completion_stream_id_hides_gaps.py`), as does the overflow tag under a site id from 2^32.
A completion's stream id names no other stream, so the check for corrections cannot cover it.
