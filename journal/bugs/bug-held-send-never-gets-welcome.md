# A send that awaited a welcome never ended

**Found by** an independent, model-run test of the clients and connectors, from the code.

**How it showed.** A send of several frames with a value outside the job's known ranges neither failed nor was sent, if an earlier connection had timed out and then answered.

**Cause.** The send waits for the welcome of a new connection. The late answer made the client close that connection and use the earlier one, which sends no second welcome.

**Fix.** The client also closes the timed-out connection when it needs a welcome. Its frames are resent, and count as duplicates if they were stored.

**Test.** `RangeCheckedSendsTest` failed before.
