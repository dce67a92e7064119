# Commands sent `admin.secret` to any program on a stopped node's port

An independent, model-run test of the security promises stopped one coordinator and listened on its HTTP port. `tally job status` sent the secret there, and the secret lets its holder run code as the cluster's user.

`NodeHttpClient` added the secret to every admin request. It now reads a nonce from the node, which is random for each process, and sends a MAC of that nonce and the node's name.
A false listener can choose the nonce, but the name binds the token to the stopped node, whose next process has another nonce.

| Rejected | Why |
|---|---|
| A token with a timestamp, which saves the round trip | A stepped clock would lock the operator out. |
| Sending the secret if the port belongs to the same user | It is kept only for nodes of 0.4.0, which have no nonce, so that commands work during a rolling upgrade. |

Cost: one more loopback request per admin request. `curl` with the secret still trusts the port, and `docs/security.md` says so.
Tests: `regressions/commands_send_secret_to_any_listener.py`, and `HttpServerTest.acceptsOnlyTheTokenOfItsOwnNameAndNonce`.

An independent, model-run test of this fix ran the new `tally` as root against another user's nodes of 0.4.0, and got no answer. The listener is now compared with the owner of `admin.secret`, not with the command's user.
