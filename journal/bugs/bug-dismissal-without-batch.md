# A dismissal without `--to-batch` closes rejects that nobody has exported

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** Of 20 rejects, the 10 that were published after the export were in no total, file or list.

**Cause.** The option's default is the visible batch. [The earlier fix](bug-advised-dismissal-drops-unexported-rejects.md) changed only the advice.

**Why it is open.** Requiring the option would fail the command that the manual of 0.4.0 shows. The cluster does not record exports, so it cannot choose their batch as the default. Neither was built.

**Test.** `known-bugs/dismissal_without_batch_drops_unexported_rejects.py` is expected to fail, and passes with `--control`.
