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
| A refused frame | Drop; keep | Keep, and fail `flush`. The usual cause is a wrong credential, which an operator can fix. |

Deleting the active file after every acknowledgement would sync the directory twice a second at a healthy site. It is kept
until it holds 256 KiB, unless the spool is full or being flushed. Without the exception for a full spool, one large frame
could wait forever behind acknowledged ones.

Frame bodies have no field names, so each stored frame has a checksum of the schema. Otherwise an upgraded site would send old
columns under a new layout.

## Tests

`SpoolTest` runs 100 seeds of 12 power losses each, at random disk calls, while the worker comes and goes. Two planted bugs
show that it can fail:

| planted bug | seeds that fail |
|---|---|
| no sync before the future completes | 96 of 100 |
| a file is deleted with one frame unacknowledged | 99 of 100 |

## The Python client

Writing `examples/python` against the protocol page showed four omissions: the value of an absent optional field, whether a
request id may be reused, where the workers' addresses come from, and which certificate verifies a worker. The page now has
them. It was not a blind test, since the same author had read the Java codec.
