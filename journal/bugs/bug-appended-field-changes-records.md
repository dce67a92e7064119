# An appended field changed earlier billed records

**Found by** independent, model-run tests of disputes and of failures that other systems have reported.

**How it showed.** After an upgrade appended a field that a sent file already had, `records reverse --file` refused that file. After one appended `batch` or `sign`, exported records showed that column's value in the new field, and could not be reversed.

**Cause.** Columns were matched by name, and the file was compared in all fields of the latest version.

**Fix.** `StoredColumns` takes the batch and the sign from the last two columns. A record is compared in the input fields of the version that billed it.

**Tests.** `StoredColumnsTest` and `regressions/reverse_refuses_unchanged_file.py`.

**Cost.** `records reverse --file` keeps one more hash of each record for each appended field. Another program that unites the Parquet files by name still meets both names of the two columns.
