# `spool export --remove` dropped source errors

An independent, model-run test of the clients found that refused frames from `Frame.createReject` were removed and not exported: they decode to no rows, and the export wrote one line per row.

A frame without records now gets the line with its ids and `body_base64`, as an undecodable one does. `tally send` cannot send those lines.

`SpoolCommandTest` shows it.
