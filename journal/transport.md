# One transport, with priorities and credits

[docs/transport.md](../docs/transport.md) has the rules.

## The problem

Release 0.1 had one first-in, first-out queue for everything but bulk copies, and dropped messages when it was full. Twelve classes had a resend timer, which could not tell a lost message from a
queued one, and six split large payloads. On six machines, turning checkpoints off cut the time from a cut to its commits from 616 to 432 ms at 10 million records/s. From 12 million/s, link probes
waited behind the shuffle for over a second, and healthy workers were degraded.

## Options

None of the losing options was built; the reasons are by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Connections per peer | Two. Background data is never ahead of a commit in a socket buffer. | One: a commit would wait for a window of checkpoint. One per priority: seven times the sockets and handshakes. |
| When credit returns | When the bytes are read. A relay withholds a separate credit from producers. | When the handler has finished: relays could deadlock, and a healthy relay's links would look slow. |
| When background traffic yields | While publication is incomplete and moving. | Whenever publication moves: that would throttle checkpoints on a link with room to spare. Until it is complete: one paused peer would stop them. |
| New blocks | Before publication. | Last, as input is elsewhere: a replica that is late by 200 ms is replaced. Admission control already bounds their rate. |
| Retry | A probe behind the request, and a resend only if it is unknown. | Only after a disconnect: a handler that loses a request, as a ledger does when it reopens its storage, would never be asked again. |
| Large fields | Slices of the original arrays, found by encoding into a stream that keeps references. | A payload field beside each message type: every protocol would change. |
