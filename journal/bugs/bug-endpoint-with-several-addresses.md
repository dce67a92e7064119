# A client never left the first address of a host name

**Found by** an independent, model-run test of public bug reports, by reading, and then reproduced with the example agent.

**How it showed.** The agent's only endpoint was a name with two addresses, of which the first refused connections. It never sent a record.

**Cause.** The lookup returned one address.

**Fix.** `AddressCache` keeps all of them, and a site's `AddressSelector` takes the next one after a connection that got no message. Plain rotation was rejected, because `localhost` would then fail on every second connection to a worker that listens only on IPv4. The first version waited for that connection to close; an independent, model-run test showed that a paused worker then kept the client.

**Test.** `SiteAgentIT.siteUsesAnotherAddressOfItsEndpointsHost`.
