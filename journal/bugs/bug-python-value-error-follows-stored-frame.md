# The Python client raised `ValueError` for records that a worker then stored

An independent, model-run test of the clients and connectors omitted the port of the second receiver, and paused the first. The failover raised `ValueError`, which means that nothing was stored, and the program's resend billed 300 records for 200.

The constructor now parses every receiver. Once a frame has been sent, a `ValueError`, as from a worker with an older schema, leads to another attempt instead.
It costs nothing. Test: `regressions/python_value_error_follows_stored_frame.py`.
