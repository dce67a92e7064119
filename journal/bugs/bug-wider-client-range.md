# A client with a wider range than the job's billed most of a call that failed

An independent, model-run test of earlier leads sent a call of two frames with one value beyond the job's range. The worker refused the second frame, and stored the first. The manual says that nothing of such a call is sent, so the program sent the rest again.

The client checked values against its own schema only. `RangeCheckedSends` now holds a call of several frames until a welcome has named the job's ranges, and fails it whole. Before it fails one, it reconnects, since an upgrade may have widened the range.
Waiting for an upgrade whenever the client's range is wider, as for appended fields, would have stopped every program that declares no ranges. A spool needs no check, because it keeps a refused frame.

Cost: such a client decodes its calls of several frames once. Test: `TallyClientTest.sendsNoFrameOfACallWithAValueOutsideTheJobsRange`.
