# A paused broker ended a static member, and a revoked credential stalled the source

Found by an independent, model-run test of the clients and connectors.

**Causes.** With `group.protocol=consumer`, the broker keeps a static member that could not leave, and the next session took `UnreleasedInstanceIdException` for permanent.
A refused request for the history looked like an absent leader, and the source then skipped the registry request that would have reported the refusal.

**Fix.** The session retries that exception. Without a history, the source still queries the registry, and exits with 1 if it is refused.

**Tests.** `regressions/static_member_ends_source.py`, `regressions/reissued_credential_stalls_source.py`.

**Cost.** Two sources with one `group.instance.id` now retry with a warning instead of exiting.
