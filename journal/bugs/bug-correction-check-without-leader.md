# Without a leader, `send` omitted its check of corrections

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** The coordinator was down while `send` read the correction of a Kafka message whose record had been resent. The usage was billed twice, with exit code 0.

**Cause.** `CorrectionCheck` asked once, and took no answer for no accepted id. The check for a second correction after a fork did the same.

**Fix.** Both checks wait for `--timeout`, and then fail before anything is sent.

**Test.** `regressions/leader_outage_skips_correction_check.py` billed 10,000 instead of 5,000 without the fix.

**Cost.** A file with corrections needs a leader, so a host that reaches only the workers cannot send one. Other files with ids still need none.
