# A misspelled or misplaced column name was billed as 0

An independent, model-run test of the clients sent a header with `surchage` after an upgrade had appended `surcharge`. Appended fields were exempt from the rule that refuses an unknown name beside an absent optional field, so that earlier input stayed valid.
A later one saved `rating_group` as a merged header cell. It was in the upper row, which passed for a title, and its column had no name.

An unknown name that resembles an absent appended field is now refused. Refusing every unknown name would have stopped senders whose extra columns were valid before the upgrade.
A substitution counts only in names of six or more letters, because `imsi` and `imei` are different fields. A name that is further off, such as a synonym, is still ignored.
A title row is refused if it names an absent field above a column that the header does not map. Unnamed columns alone stay valid, since data frame libraries write one for their index.

Cost: one comparison per unknown name and appended field. Tests: `OptionalFieldsTest`, and `regressions/misspelled_appended_field_is_billed_as_zero.py`.
