# Tests run in parallel, with reserved ports

Building modules concurrently and running three process tests at a time took `.ci/run` from 19 minutes on 32 idle cores to 14.5 minutes on 10 cores of a busy machine.

## Ports

The process tests ran serially because `Ports.findFreeRange` checked ports without holding them, and a test leaves a killed node's
ports unbound for seconds. A fixed range per fork would have to reach every `tally bench` and `tally demo` that a test starts.
Instead, a process binds the UDP port with the first number of each block of 50 as a lock. The kernel releases it when the process
exits, and two demos on one machine benefit too.

## Order

The simulation tests use every core, so `bin/test` starts the process tests in a second Maven run, which adds about 10 s. The release check
stays last, for the same reason: it compiles everything twice.

One run at `3a1f937`, on 10 cores of a 32-core machine whose load average was 73 at the start and 12 at the end:

| Part | Time |
|---|---|
| Format, lint, unit and simulation tests; 3 Maven threads | 7 min 4 s |
| 56 process tests in 3 JVMs; the classes add up to 12 min 33 s | 4 min 41 s |
| Fresh clone, release build, two demos | 2 min 45 s |

The run was told to continue past test failures. Every process test passed; two deterministic tests, `ReplicationTest` and
`DecoderInventoryTest`, failed. The gain of each change alone was not measured.
