# A follower waited 30 s for entries after a closed connection

- **Found by** the simulator: seed 6 of `RandomFaultsTest.keepsEveryCommittedEntryThroughOrderlyStops`, the first random test with appends above 64 KB. A restarted follower did not catch up within 10 s.
- **Cause.** `RepeatFilter` drops the repetition of a large append until the link reports its delivery. A connection that closes discards the append and reports none, and nothing else opened the background link again.
- **Fix.** The filter forgets its messages when the link's connection changes.
- **Test.** That seed.
- **Cost.** One repeated append after a change of connection.
