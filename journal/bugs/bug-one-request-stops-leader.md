# One request stopped or blocked the leader

Independent, model-run tests of unusual data and of bad input found five such requests.

| Request | Cause | Fix | Test |
|---|---|---|---|
| A publication query over 4 million gaps ended the leader, and then its successor. | The search built every gap before it kept eight. | `IdSearch` reads the first eight, and then looks back from the end of the range. | `IdSearchTest` |
| 8,192 overlapping ranges blocked other queries and `job status` for minutes. | Each range read all intervals again, on the shared executor. | A search remembers the present runs, and a count reads each interval once. `/v1/accepted-ids` has its own thread and a bounded queue. | `IdSearchTest` |
| 600 slow readers of the source registry exhausted the heap. | Unsent responses had no limit. | `HttpServer` answers 503 beyond an eighth of the heap. | `HttpServerTest` |
| A malformed file entry ended the leader when it was listed. | The registry did not check the values of files. | It refuses them, and the listing skips stored ones. | `FileKeysTest` |
| An archive URL with 3,000 segments overflowed the stack. | A regular expression recursed once per segment. | It is possessive, and a URL has at most 4,096 characters. | `StoreUrlsTest` |

Cost: while slow clients hold the limit, other large responses of that node get 503. No format changes.
