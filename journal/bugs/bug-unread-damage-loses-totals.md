# Unread damage and the loss of another domain lose totals (open)

An independent, model-run test of storage damaged one worker's checkpoints, and 30 s later emptied the other worker and the only ledger node, which share a domain. `fully_replicated` was true in between, and no copy of the totals remained.

No change was made, because none can end this:

- Damage on a device is known only after a read, and two reads of a byte have some interval between them. A loss inside that interval meets the same state as in the test. A faster scrub would pass the test's 30 s, and fail at a shorter delay.
- At that moment every copy is destroyed, so no recovery can produce the totals. The cluster does what is left: it raises `checkpoint_missing`, and serves no wrong total.
- Data that survives two damaged domains needs a third. The test's cluster has none for its totals, and with three copies the same test needs one more fault. An archive is such a further copy.

`tally cluster scrub` before a planned discard of a disk closes the window for that case. Test: `known-bugs/unread_damage_loses_totals.py`.
