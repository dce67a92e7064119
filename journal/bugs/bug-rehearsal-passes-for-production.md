# A rehearsal and production took each other's input

An independent, model-run test of a carrier's procedures found it. A restore of a copy of the archive, as the manual advised, had production's cluster id and ports. Each cluster then confirmed files, credits and closes that were meant for the other.

**Cause.** The cluster id is all that commands and senders compare, and a real restore must keep it, so that running senders follow.

**Fix.** `tally restore --rehearse` gives the cluster a new id, new credentials and no archive. It derives the claim without writing it, so it needs no copy of the archive.

**Test.** `regressions/rehearsal_passes_for_production.py`.

**Limit.** A restore of a copy without the option is a real restore, since the copy may be all that is left of the archive.
