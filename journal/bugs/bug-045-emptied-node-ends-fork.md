# Emptying the disagreeing node ended a fork

A model-run design review suspected this, and an independent, model-run test of the cluster reproduced it: the alarm named only the ledger node, the operator
emptied it, and totals fell from 5,000 records to 1,000 with no alarm, export or new history number.

The leader removed a disagreement as soon as the node agreed, and an empty node agrees with every log. The logged evidence now says which nodes proved that the
log lacks a batch. Only a resolution, or putting back the coordinators' directories, removes those. A higher epoch, or lost entries without a batch, still end by
agreement, because they also arise while the right directories are being put back.

Restoring the remaining nodes from the same backup after the alarm now needs `resolve-fork` too.

`ForkTest.staysStoppedWhenTheOnlyDisagreeingNodeIsEmptied` fails without the fix. Two tests that expected the fork to end by agreement now require a resolution.
