# `send --replace` under the wrong name billed another file again

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** The corrected file `south` was sent with the name `north`. North was reversed, and south's 99 unchanged rows were billed twice.

**Cause.** A replacement declares 0 billed rows, so that it may repeat its predecessors. That disabled the comparison with the samples of all files.

**Fix.** The comparison returns the matching files, and a replacement is refused for any that is not one of its own name. `--billed-rows 0` overrides that, as for a plain send.

**Test.** `regressions/replacement_checks_both_files.py`; without the fix, the replacement under the wrong name exits with 0.

**Cost.** One more pass over the rows of a replacement, or of a file with `--billed-rows`. A file that shares a quarter of another's rows needs `--billed-rows 0` for its replacements too.
