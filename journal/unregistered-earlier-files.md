# Unknown files after an upgrade

`files finish-upgrade` made every unknown file new. An edited file of release 0.1, or a renamed one of 0.2, was then billed again.

## What cannot be decided

Of a file F, release 0.1 keeps the row count and 126 bits of its hash, and 0.2 the row count and a hash of the name. The blocks are released, and the totals are sums.
Take two files F and G with equal row counts and equal sums per key, and no common row. Let E be F with one row replaced. After F, E must be refused; after G, it is new.
Under 0.2, with one name, the two clusters are equal. Under 0.1 they differ only in a hash that cannot be computed without the replaced row. So no rule both admits every new file and refuses every edit.

What can be decided is whether such an F exists. Each old file has a stream in the id index, and a registration describes a known part of a known stream.

## Options

| After `finish-upgrade`, an unknown file is new | Result |
|---|---|
| always | Bills an edited file again. |
| if its rows are later than the command | Release 0.1 accepted any event time, and capped its watermark at the batch's time, so the log has no bound. A file that was dated in the future would be billed again. |
| never | Correct, but senders would always give `--billed-rows 0`, which also disables the checks for copies. |
| **if the registry describes every id that may derive from a file** | Correct without a statement. One lost old file keeps all unknown files refused. |
| **or if its rows are later than a stated, logged event time** | Ends that refusal. It is as correct as the statement, like `--billed-rows`, and has no default. |

The same check now covers rows that are appended to a stream of 0.1. With `a/b` registered and `a/b/c` sent by 0.1 too, nothing refused `a/b/x/c`.
