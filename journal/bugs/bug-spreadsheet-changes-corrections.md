# A spreadsheet made a correction count twice, or for another subscriber

A model-run reading of the manual suspected it. LibreOffice Calc, with only the ids imported as text, saved `001010000000001` as `1010000000001`,
and the correction was billed to that key. The same export with its ids cut to 15 significant digits was billed a second time.

Both files were valid input, and nothing in them told a rounded value from a corrected one.

A CSV export of rejects now ends with `reject_exact_values`, which repeats such values as text. The reader refuses a row whose value is the same number,
up to rounding, in other digits. An apostrophe before each number would have broken programs that read the export. Refusing ids that end in zeros would
have refused one genuine stream in 10,000.

The cost is one more column. An export of an earlier release, one whose column was deleted, and any other file cannot be checked.

`RowWriterTest.refusesAnExportOfRejectsThatASpreadsheetHasChanged` shows it.
