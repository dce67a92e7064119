# An unfilled source error was closed as corrected

Found by an independent, model-run test of the clients and connectors. Sending an export of rejects billed a record of zeros for an unedited `source_error`, and closed the only copy of its text.

**Cause.** The reader left out only rows under their own ids. **Fix.** `RecordReader` also leaves out a source error whose fields are all zero or empty. **Test.** `RecordReaderTest`.

**Cost.** A source error cannot be corrected to a record of zeros; dismiss it instead.
