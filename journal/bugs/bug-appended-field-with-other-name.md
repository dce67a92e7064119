# An appended field under another name is billed as 0

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** A file with `surcharge_cents` for the appended `surcharge` was charged 10 instead of 15.

**Cause.** [The check of names](bug-misspelled-appended-field.md) refuses only those within one letter.

**Why it is open.** Such input looks like that of an earlier sender with an extra column, which must stay valid after the upgrade. Only a list of each sender's earlier columns would separate them, and the cluster keeps none. No further fix was tried.

**Test.** `known-bugs/appended_field_with_other_name_is_billed_as_zero.py` is expected to fail, and passes with `--control`.
