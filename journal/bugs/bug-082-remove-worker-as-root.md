# `remove-worker` left `cluster.conf` unreadable, or left its entry there

An independent, model-run test removed a worker as root. The file then belonged to root with mode 0600, and no node of the service user started again. Another wrote an entry as `{name = ` instead of `{ name = `: it stayed in the file without a word, and the status never showed full replication again.

The file was replaced like a new secret, and the entry was matched by a pattern whose result was not checked.

A rewritten configuration file, credential or revocation list now keeps its owner, group, mode and symbolic link. `NodeEntries` deletes an entry in any layout, and parses the result before it writes; if no deletion yields exactly the other nodes, the command says to delete it by hand. The status ignores workers of the file that are not members.

A stress test also found that a node whose credential had once been revoked got no certificate for a new host, because `cluster init` checked generation 0 instead of that of its current credential. It now checks the current one.

Tests: `NodeEntriesTest` and `SecureClusterSetupTest.issuesCertificateForNewHostOnlyIfCurrentOneIsValid`.
