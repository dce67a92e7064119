# The backlog of an outage grew the state past the workers' heaps

An independent, model-run test of the core found it. Records with new keys arrived while the only ledger node was down for 20 s. After its return, the workers ran out of heap 29 times in 45 s.

`state_memory_full` refuses input by the state that is already applied. A backlog has passed that check, and nothing limited its planning.

A backlog of more than one window is now planned in small batches, one at a time, during `state_memory_low`, and not at all during `state_memory_full`. The records in flight at an ordinary refusal are still billed.
A first attempt stopped at 65% of one worker's heap, but heaps of 160 MiB ran out below that.

`StateMemoryTest.stopsPlanningTheBacklogOfAnOutageAtTheLimit` shows it.
