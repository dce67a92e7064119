# A truncated HTTP response counted as complete

An independent, model-run test of the libraries' assumed behaviour closed connections after a response's headers. `ledger follow` skipped a batch, and `send` took an empty body for schema version 0 and dropped an appended field.

On Java 17, `HttpURLConnection` reports no error if a body is shorter than its `Content-Length`. Only two readers checked the length themselves.
All now read through `ResponseBody`, which checks it, and refuses a response that ends inside its headers. The commands then retry, as after any other connection error.

It costs nothing measurable, and changes no format. Tests: `ResponseBodyTest` truncates three kinds of response at every byte, and `regressions/truncated_response_skips_followed_batch.py` and `truncated_schema_drops_appended_field.py` run the commands.
