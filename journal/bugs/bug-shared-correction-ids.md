# One correction closed another stream's reject

A model-run review of this journal suspected it. Release 0.1 derived a correction's stream from 39 bits of a hash, which is equal for streams 17081 and 826130. Correcting a reject of one in a batch of 0.1 also closed the other's reject with the same sequence, whose usage was then never billed. A real upgrade from 0.1 showed it.

The ids cannot change, because an export of 0.1 may still be sent and would be billed twice. The ledger now finds the shared correction streams, in one pass over its streams when it first needs them, and leaves their rejects open until they are dismissed.

In later batches, two ids can collide only if a sequence is at least 2^38 and 64 bits of hashes agree. No derivation avoids that, since it maps 126 bits to 102.

`AuditStateTest.closesNoRejectWhoseCorrectionIdIsShared` shows it.
