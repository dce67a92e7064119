# HTTP acknowledged an empty upload, and ignored a half-close

An independent, model-run test of the clients found that `curl -d @usage.csv` got 200 with nothing stored: without its line breaks, the body was a header with unknown columns. A client that closed its sending side got no response, although its records were billed, because the server closed the connection at the end of the input.

A CSV body without a line break now gets 400, and a request without a length 411. After a half-close, the server answers the complete requests and then closes. The cost: a client that has gone is noticed only when its response is written.

`HttpIngestTest` and `HttpServerTest.answersCompleteRequestsAfterHalfClose` show it.

An independent, model-run test of the fix found that the last of several pipelined requests still got no response, because reading resumed after the end of the input. `HttpServerTest.answersEveryPipelinedRequestAfterHalfClose` shows it.
