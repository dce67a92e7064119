# A file without ids could not be resent during a hold

An independent, model-run test of the operator's tools restored the workers, so that an abandoned close awaited a file that had been sent with `--assign-ids`. Once any record was held, the resend was refused, and so was the close.

`send` waits until earlier input is planned, to find the markers of an earlier send. A hold never plans that input.

With `--keep-hold`, it now continues after a short wait, and the refusal names that option. It is not the default, because the file is then not compared with a held send of another version of it.
`ForkIT.resendsFileWithoutIdsBesideHeldInput` fails without the fix.

The same test noted that a resend with a corrected reject is held, and that a continued hold names a file of the earlier export. Neither changes a total; the manual now says both.
