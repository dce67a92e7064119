# Half the settings, and one scale of times

Operators have 33 settings instead of 61, and the roles take most times from `Timeouts`. The code has hardly fewer numbers than in 0.1.

## The problem

The design review counted 62 settings and about 80 time constants in release 0.1. Most settings sized a block, page, file or queue, and no page of the manual
said when to change them. Dozens of classes each had their own number for a retry, a pause or a restart, and the fixes of 0.2 added 43 more.

## The count

A setting is a `new Setting(...)` in main sources. A time constant is a `static final` field of `coordinator`, `worker` or `ledger` whose name ends in
`_MILLIS`, `_MICROS`, `_NANOS`, `_SECONDS` or `_ROUNDS`. Literals inside expressions are not counted, nor is the transport.

| | 0.1 | Before this change | Now |
|---|---:|---:|---:|
| Settings of any cluster | 61 | 67 | 33 |
| Time constants with a number of their own | 70 | 113 | 35 |
| Values in `Timeouts` | 0 | 0 | 9 |
| **Together** | **131** | **180** | **77** |
| Limits that only a cluster for tests may lower | 0 | 0 | 34 |
| Constants that are a multiple of another value | 1 | not counted | 11 |

That is 59% of 0.1, and so a little more than half. With the last two rows it is 122 against 132.

## Settings

| Option | Result |
|---|---|
| Replace the 34 limits with constants | Rejected: the simulator draws small values for nearly all of them, which is how a run of 30 s reaches full blocks, page ends and file switches. |
| Derive each from a remaining setting | Rejected: fault tests lower one limit at a time, so their workloads would change. |
| Fix them at their defaults, except in a cluster for tests | Chosen (`5c53eab`). |
| Refuse a file that names one | Rejected: a cluster of 0.1 would not start after the upgrade. Each is ignored with a warning instead. |

Three settings are deleted with their code: `retained_slice_bytes` (`1b869bb`), `peer_reconnect_delay_millis` (`2dfefad`) and `postgresql_merge_connections` (`5c53eab`).
The switches `standby_partition_percent` and `max_load_share_percent` stay, for their gains in [recovery](recovery.md) and [load shares](load-shares.md).

## Times

`Timeouts` derives six values from the default poll interval and the time of a restart (`910920c`). A constant was replaced only where its value was equal, so
behaviour did not change. The values follow the defaults and not a cluster's own settings: a batch interval of 100 ms must not shorten the wait for a restart.
What keeps its own number was tuned by a measurement, such as the block intervals and the decay times of admission.
