# `audit record` showed a billed id only as rejected

Found by an independent, model-run test of billing. Past the audit retention, an id that was billed and then resent had one row, `rejected`, which invites billing it again.

`RecordReport` left out the accepted record if its outcome was unknown. It now prints a first row with the outcome `accepted`.

`AuditReportTest.showsThatAnExpiredIdWasAcceptedBeforeItsRejectedResend` shows it.
