# Printed commands failed as written, and an interrupted `cluster init` could not be repeated

Found by an independent, model-run test of the operator's procedures.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After Ctrl-C, every `cluster init` failed for the missing `authority.pem`. | `ca.crt` was written first, and passed for an authority. | The key comes first, and a repetition derives the other files. | `CredentialStoreTest` |
| A printed name or directory with a space was a syntax error. | It was not quoted. | They use the alarms' quoting. | `FileRegistrarTest.advisesTheQuotedNameOfTheCurrentFile` |
| A refusal advised a name that had been replaced. | It did not look for a successor. | It advises `--replace` with the current name. | The same |
| Errors advised `archive resume` or `files finish-upgrade` without `--directory`. | The message does not know the directory. | The command line adds it. | `InvoiceIT` |

The command line now adds the directory to every quoted command of an error that takes one (`TallyCommandTest.addsTheDirectoryToAnAdvisedCommand`; the finder's script failed without the fix).
It leaves out `tally restore` and its errors, whose directory is another cluster's. A `ca.crt` that release 0.4.0 left without its key must be deleted by hand, since the key may be kept elsewhere.
