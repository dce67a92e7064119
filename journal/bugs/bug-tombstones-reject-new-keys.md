# Tombstones rejected keys that never had a total

Found by an independent, model-run check of the fix for bug 28, which caused it. An account was closed and reopened. Then 7 of its 12 later periods were rejected as `key_finalized`, depending on their partitions.

A tombstone had only the fields that the predicate read, so it covered every period of the account in its partition.

A partition now stores its first 16 KiB of final keys exactly. Later tombstones have the minimum and maximum of each field that the predicate did not read, so later periods stay open. Storing every key would end the documented way to bound memory.

What remains: past that size, a new key between the minimum and the maximum is rejected, such as a new account in a large period that was reopened (`reopenedPeriodWithManyAccountsAcceptsANewAccount`, an expected failure). No summary of bounded size tells an arbitrary set of final keys from new ones, and accepting both would restart final totals, as release 0.2.0 did. Asking the ledger during a batch was not tried. Two changes were built and run against `FinalTotalsTest`, and neither was kept:

| Attempt | Result |
|---|---|
| Reject only keys that are stored exactly | The new account was accepted, but so were final keys, whose totals then restart: 11 of 33 tests failed. |
| Store 96 KiB of exact keys instead of 16 | The new account was accepted beside 3,000 final ones, and rejected beside 30,000. Less room remained for periods, and 3 tests failed. |

The same check found that a predicate which reads a unique field left one tombstone per key, until both workers exhausted their heaps. Tombstones now take about 128 KiB per partition at most. Two attempts to cover the further keys [failed](bug-final-key-ranges-reject-open-keys.md).

`FinalTotalsTest` shows these cases.
