# Exports came back with apostrophes

Three independent, model-run tests found that `job export` and `records.csv` turned `+4917…` into `'+4917…` when they were read back. The writer escaped formulas in every CSV file, and the reader removed the escape only from an export of rejects.

These two exports now put an apostrophe before the name of each string column, and the reader removes the escape from such columns. Removing it from all input would change genuine values, and an extra marker column would refuse rows that are appended by hand. The cost: a program that reads these files by column name must expect the apostrophe, so `job export` reads a table twice and marks its columns only if a value needs it. Files of earlier builds have no mark, and must be exported again.

`RowWriterTest.roundTripExportReadsBackExactlyAndHasNoFormula` shows it.
