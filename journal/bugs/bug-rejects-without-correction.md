# No correction bills three kinds of reject

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** The correction of a `late` record is late again if the window's slide is 1 ms. A record that a stage after the 16th refused, or whose missed windows are not its earliest, has no completion.

**Cause.** An adjustment row starts 1 ms after its window, which is then the next window's start. A [completion's stream id](bug-partial-record-cannot-be-completed.md) has 4 bits for the stage, and only a count of windows.

**Why it is open.** Each needs another layout of keys or ids, and so a new plan version. None was built. The rejects stay open with their values.

**Test.** `known-bugs/late_record_of_1_ms_window_stays_unbilled.py` is expected to fail, and passes with `--control`. Both cases of `CompletionIdsTest` are expected to fail.
