# A rehearsal and production took each other's input

An independent, model-run test of a carrier's procedures found it. A restore of a copy of the archive, as the manual advised, had production's cluster id and ports. Each cluster then confirmed files, credits and closes that were meant for the other.

**Cause.** The cluster id is all that commands and senders compare, and a real restore must keep it, so that running senders follow.

**Fix.** `tally restore --rehearse` gives the cluster a new id, new credentials and no archive. It derives the claim without writing it, so it needs no copy of the archive.

**Test.** `regressions/rehearsal_passes_for_production.py`.

## A plain restore of a copy

Without the option, a restore of a copy still kept the cluster id and fenced nothing. A restore now compares its URL with the one in the backup's metadata, and refuses another one,
unless both name one directory or `--from-copy` is given. Probing the original would not do: an unreachable store does not show that its cluster has stopped.

`regressions/restore_of_copied_archive_passes_for_production.py` shows it; before the fix, that restore succeeded. The cost: a restore from a replica, or from a store that is mounted elsewhere, needs the option.
A copy at the original's path on another machine looks like the original.
