# Site spool

The spool writes each frame with its id to the shared record log, sends only what it reads back from there, and deletes whole files once they are acknowledged.

## The problem

A site's unacknowledged records lived in memory, so a reboot during an outage lost them, and an application that stored
them itself had to manage ids. The options were compared by argument; the spool's speed was not measured.

| question | options | choice |
|---|---|---|
| When to write | Only when the cluster is slow; always | Always. Otherwise a completed future would mean different things at different times. |
| What to send | From memory, and from disk after a restart; always from disk | Always from disk. Recovery is then the normal path, and a frame is synced before any worker sees it. |
| How to forget | Log acknowledgements; delete whole files | Delete files. The cluster excludes resends, so a record of acknowledgements would only add writes. |
| At the bound | Drop the oldest; block | Block. A dropped record is free data. |
| A refused frame | Drop; keep | Keep, in a log of their own, and fail `flush`. The usual cause is a wrong credential, which an operator can fix. |

Deleting the active file after every acknowledgement would sync the directory twice a second at a healthy site. It is kept
until it holds 256 KiB, unless the spool is full or being flushed. Without the exception for a full spool, one large frame
could wait forever behind acknowledged ones.

Frame bodies have no field names, so each stored frame has a checksum of the schema. Otherwise an upgraded site would send old
columns under a new layout.

## Accidents

A trial of 0.1.0 as a new user found that the spool trusted its directory:

| accident | 0.1.0 | cause |
|---|---|---|
| A failed second `connect`, then a standby process | 10,000 futures completed, 1,000 billed | Closing any descriptor of a file drops the process's POSIX lock. |
| The directory is deleted while open | 9,000 more completed, 0 billed | Appends to an unlinked file succeed. |
| A file is deleted, or cut in half, between runs | `flush` succeeded; 84,000 of 100,000, and 50 of 100, billed | Nothing recorded the files or their synced length. |
| One frame in 100 is refused, in 4 MiB | stopped for good at 507,500 of 995,000 | Each refused frame kept 1/32 of the spool. |
| One record per call, 64 MB of heap | 1,260,000 spooled, 0 billed | 40 bytes of heap per frame. |
| The agent is killed between a send and its own bookkeeping | 5,000 billed of 4,000 | It could not learn what was spooled. |

These options were compared by argument, not measured:

| question | options | choice |
|---|---|---|
| Where to record the synced length | A second sync per send; at close only; an unsynced write after each sync | The unsynced write. It never claims too much, and survives a kill. After a power loss it may be stale, so a truncation at the same time can go unnoticed. |
| How to replace the state | Write and rename; two files in place | In place. A rename needs a new block, and a spool must drain from a full disk. |
| After a deletion while open | Halt; recreate the directory; send what is open and store nothing | The last. A halt discards frames that are still readable, and another process may own the directory by now. |
| How long a loss is reported | One process; until a command dismisses it; until a `flush` has thrown it | The last. An agent that never flushes cannot erase the report, and one written for 0.1.0 is not stopped for good. |
| Ids after a restart with a cursor | Continue the stream; draw a new one | A new one. With a restored copy of the spool, a continued stream gives old ids to new records. |
| Cursors | One per source; one per spool | One. The state is written after every sync, and must stay small. |
| A bound for refused frames | None; share `maxBytes`; a second `maxBytes` | A second, above which only the refused sites' sends fail. Sharing lets one wrong site id stop all sites. |

## Tests

`SpoolTest` runs 100 seeds of 12 power losses each, at random disk calls, while the worker comes and goes. Two planted bugs
show that it can fail:

| planted bug | seeds that fail |
|---|---|
| no sync before the future completes | 96 of 100 |
| a file is deleted with one frame unacknowledged | 99 of 100 |

The cluster simulation also runs a third of its sites through the spool, with crashes at random disk calls. Each of its three planted spool bugs fails within
the first four seeds.

## The Python client

Writing `examples/python` against the protocol page showed four omissions: the value of an absent optional field, whether a
request id may be reused, where the workers' addresses come from, and which certificate verifies a worker. The page now has
them. It was not a blind test, since the same author had read the Java codec.
