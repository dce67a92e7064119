# A rotation locked out clients, and a node loaded a damaged credential

Found by independent, model-run tests of security, of a carrier's procedures, and of failures that other systems have reported.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a rotation issued nothing to any site. | It finds holders by their files, which the restore left out. | The restore copies the clients' files. | `SavedCredentialsTest` |
| `switch` and `finish` locked out active sites, and exited with 0. | They checked only nodes. | Nodes record each client's issuer. `switch` issues the nodes' credentials only once no client uses the previous authority, and `finish` refuses until then. | `TlsSessionTest`, `regressions/authority_rotates_under_load.py` |
| A node replaced its credential with one that had a damaged signature or another key. | Parsing verifies neither. | Nodes and sites verify both before a reload, and nodes at their start. | `TlsSessionTest` |

A client reads its file only when it connects, so the commands first make the previous authority's clients reconnect.
Signing the new authority with the previous one would spare the wait in `switch`, but the existing authorities' path length of 0 forbids it.

**Cost.** On an active cluster, `switch` runs twice. A node keeps up to 65,536 entries for the clients of the last 10 minutes; a client that was idle for longer is not detected.

The scripts that found these faults failed before the fixes, and each new unit test failed with its fix disabled.
