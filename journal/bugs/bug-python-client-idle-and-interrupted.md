# The Python client lost track of the workers, and billed an interrupted call twice

An independent, model-run test of the clients saw the first once. The client's worker restarted, and all workers were then replaced while it was idle. Its next
send tried the old addresses for ever, because it learned of workers only during a send. A daemon thread now keeps a second connection while the client is
idle, and reads the announcements. Asking every 10 s, the first attempt, missed a quick replacement.

A call that a signal had interrupted and that the program repeated was billed twice, as [in the Java client](bug-repeated-send-and-passed-cursor.md). That remains
open: keeping the ids of an unchanged list would drop equal new records, and was reverted.

An independent, model-run check paused a worker. The thread then blocked `os.fork()` for up to 27 s, and raised the send timeout. It now has its own timeout,
and a fork waits only while it is in the resolver or in a non-blocking step of the TLS handshake.

`PythonClientIT.learnsOfNewWorkersWhileIdle` and the two tests after it show them.
