# No command reached a node with an IPv6 address

**Found by** two independent, model-run tests, of stress and of public bug reports of other systems.

**How it showed.** Nodes billed, but every command failed with `MalformedURLException`, and nothing could be revoked.

**Cause.** `Endpoint` wrote no brackets around the address.

**Fix.** It writes them, and accepts a host with them, as does the Python client.

**Test.** `EndpointTest`.
