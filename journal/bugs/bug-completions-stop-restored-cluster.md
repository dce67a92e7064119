# Completions stopped billing in a restored cluster

An independent, model-run trial sent 10,000 completions with distinct amounts to a restored cluster. Nothing was billed for over 135 s.

Each digest is a stream, and the search for an original's corrections made 10 lookups for each completion stream of the site, for every run.
`CompletionIndex` holds the completions without their stream ids, so a run takes 10 lookups in all. `findOriginals` joins streams and completions by blocks of sequences.

The cost: up to four packed intervals for each interval of completions, only after a restore or a fork. The index is rebuilt from a snapshot, so no format changes. The reported size of the sequence index does not include it.

Test: `CompletionIndexTest`, with 20,000 streams. It has no time limit, and was not run without the fix; the finder's script failed.
