# One truncated S3 listing deleted every backup

An independent, model-run test of the product's assumptions closed one connection between the headers and the body of a listing. The leader then deleted the files of
every backup without an alarm, and in another run retention deleted batches that `records export` had not exported.

On Java 17, `HttpURLConnection`, which the store used, reports a short body as a normal end, and the SDK parses an empty body as a page without keys. `S3ObjectStore` now refuses a page
without `IsTruncated`, a truncated page without a continuation token, and an object that is shorter than its `Content-Length`. It does not require `KeyCount`, which
would add nothing. `BackupCatalog` also deletes nothing unless the listing has the backup that was just finished, and until it has read every descriptor.

`S3TruncationTest` and `BackupCatalogTest` show it. The fix changes no format and adds no request.
