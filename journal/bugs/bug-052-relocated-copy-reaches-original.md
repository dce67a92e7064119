# A restored copy at new addresses reached the original cluster

An independent, model-run test of the operator's tools restored a backup beside the running original, with every address changed. A sender that connected before the copy's first leader was sent to the original, which billed its 1,000 records. And if the copy's file lacked one member, the copy polled the original's worker of that name, and the original stopped with `history_forked`.

A worker announced its stored membership even while its file showed that every address had changed. The leader's relocation entry moved only the members that its file listed, and the others kept their old addresses, which all nodes then trusted.

A worker now announces an empty list, which clients ignore, until the relocation is logged. The relocation entry clears the host of every unlisted member, and such a member is neither dialled nor announced. Refusing to start was not chosen: a coordinator that replays an old membership would be refused for a worker that has since been removed.

Tests: `RelocatedWorkerTest` and `ConfigurationPolicyTest.relocationClearsAddressOfUnlistedMember`.
