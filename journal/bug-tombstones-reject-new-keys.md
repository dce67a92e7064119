# Tombstones rejected keys that never had a total

Found by an independent, model-run check of the fix for bug 28, which caused it. An account was closed and reopened. Then 7 of its 12 later periods were rejected as `key_finalized`, depending on their partitions.

A tombstone had only the fields that the predicate read, so it covered every period of the account in its partition.

A partition now stores its first 4,096 final keys exactly. Later tombstones have the minimum and maximum of each field that the predicate did not read, so later periods stay open. Storing every key would end the documented way to bound memory.

What remains: past that count, a new key between the minimum and the maximum is rejected, such as a new account in a large period that was reopened.

`FinalTotalsTest` shows it.
