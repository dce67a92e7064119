# Valid records were late

Found by independent, model-run tests of users' jobs. A `flatMap` divided a session into ten rows, of which five had open windows, and none counted. After an upgrade moved the window from a session's end to its start, ten of ten sessions were `late`.

One late row rejected its whole record, against the manual. The check of an upgrade omitted the window's time field.

From plan version 3, a record is `late` only if none of its rows has an open window. Otherwise it counts in those and is listed as a `partial_record`. An upgrade that changes the time field is refused.

`RecordOutcomeTest` shows both.
