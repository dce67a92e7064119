# A repeated send was billed twice, and a cursor passed a failed send

A model-run reading of the manual suspected both, and a program with the Java client showed them.

A batch that was sent again after a `flush` timeout, or after `close`, was billed twice, because each call assigned new ids. A `RecordBatch` now keeps
the frames of its last send, and unchanged leading rows keep their ids if the application was told of a timeout or a failure since. Keeping them always
would drop the records of a program that sends one constant batch for each event; such a program now loses one send after each timeout, as a duplicate.
A batch holds its encoded frames until it is collected. Records that are put into a new batch cannot be told from new usage.

Of three pipelined sends with the cursors 1, 2 and 3, the second failed, and the next start continued at 3. Sends with a cursor now fail after such a
failure, until the application calls `findCursor`. That call throws while earlier sends are pending, because their records would be sent again.

`TallyClientTest.keepsTheIdsOfABatchThatIsRepeatedAfterATimeout`, the test after it, and `SpoolAccidentTest.cursorDoesNotPassAFailedSend` show them.
