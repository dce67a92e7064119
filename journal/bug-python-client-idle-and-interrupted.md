# The Python client lost track of the workers, and billed an interrupted call twice

An independent, model-run test of the clients saw the first once. The client's worker restarted, and all workers were then replaced while it was idle. Its next
send tried the old addresses for ever, because it learned of workers only during a send. A daemon thread now keeps a second connection while the client is
idle, and reads the announcements. A fork waits while it connects. Asking every 10 s, the first attempt, missed a quick replacement.

A call that a signal had interrupted and that the program repeated was billed twice, as [in the Java client](bug-repeated-send-and-passed-cursor.md). The next call
now keeps the ids if it gets the same, unchanged object.

`PythonClientIT.learnsOfNewWorkersWhileIdle` and the test after it show them.
