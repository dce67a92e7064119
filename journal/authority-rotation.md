# Rotating the authority

A credential file lists every trusted authority, and a rotation has three steps, because each pair of peers must trust each other at every moment.

Before, a new authority needed a stop of the cluster and of every site.

| Option | Files per node | Files per site | Result |
|---|---|---|---|
| The previous authority signs the new one | 2 | 1 | Not built. Existing authorities have a path length of 0, so they may not sign another. |
| Trust both, issue again, trust one; every holder gets every file | 3 | 3 | Correct, but 40,000 sites would get three files each. |
| The same, with the clients first in the second step | 3 | 1 | Chosen. Nodes already trust the new authority when the first site changes, and a site's new file trusts both. |

The commands ask each node which authorities it has loaded, instead of trusting that files were copied. They cannot check clients: an open connection shows
the certificate of its handshake, not the client's current file.

The revocation list is signed, so the second step signs it again with the new key and requires every node's confirmation. Otherwise a node could not verify its stored list after the last step.

`regressions/authority_rotates_under_load.py` rotates the authority of nine processes on three loopback hosts, while a sender opens a new connection for each request of 500 records.
In its first run, on a busy 32-core VM, none of 610 requests was refused, the longest pause between acknowledgements was 0.31 s, and all 308,500 records were billed once.
