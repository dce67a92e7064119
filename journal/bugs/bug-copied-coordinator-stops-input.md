# A copied coordinator beside a stopped one stops input (open)

An independent, model-run trial of `e8487a03` found it, and that commit caused it. After a power loss, one coordinator's directory was moved with `cp -a`, and another coordinator stayed down. Input got 503, although a majority ran.

**Cause.** A coordinator on a copy confirms no worker's membership until its log has caught up, which needs the third coordinator. That [keeps a removed worker from acknowledging input](bug-removed-worker-acknowledges-with-emptied-peer.md).
The fix stays, because that bug lost records and this one only refuses them. No other fix was attempted.

**Way out.** Start the third coordinator, or run `tally cluster resume --without NAME`.

**Test.** `known-bugs/copied_coordinator_stops_input.py`.
