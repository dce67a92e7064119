# Keys kept for a waiting site affected other records

An independent, model-run check of [the rule for waiting sites](bug-034-refused-input-expires-state.md) found three bugs that it had caused.

**Rejects.** While one site was limited, 100 of 100 new sessions of another were rejected as `key_finalized`, 20 s after a `restartAfter` of 2 s. A key counted as final until it had expired for every site. A record for which it has restarted now reopens it (`WaitingSiteExpiryTest.expiredFinalKeyRejectsOnlyTheWaitingSite`).

**Revived keys.** A site's horizon was the current one minus its wait. After an upgrade to a longer time to live the current one is constant, so the site's moved backward. While sites wait, a partition now stores the horizons from before the wait and from each such upgrade, as lower bounds (`longerTimeToLiveRevivesNoKeyForAWaitingSite`). Both tests failed before their fixes.

**Refused input.** The keys left only at `state_memory_low`. A state of long strings passed from there to `state_memory_full` within a second, and other sites got 503. They now leave once the state has grown by a third of the memory that was free (`WaitingSitesTest`). The cost is that a waiting site's totals can restart before a memory alarm, also if the growth has another cause.
