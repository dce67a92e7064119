# `remove-worker` never finished after a resolution

An independent, model-run test of the operator's tools removed a worker, restored the coordinators, resolved the fork, and removed that worker again. The command waited for good.

The workers kept the abandoned membership, whose version was higher than the log's, and a drain needs equal versions. The leader raised the version only on a request, which a polled worker does not send.
It now also raises it above every version that a worker reports.

`ForkResolutionTest.removesWorkerWhoseRemovalWasAbandoned` shows it.
