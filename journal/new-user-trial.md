# A first-time trial from the README

A first-time trial from the README found no wrong total and no departure from the specified interface, but three examples that did not work as written and several misleading answers to mistakes.

## Method

On a fresh clone, before reading any code: the demo, the README's `curl`, files, an own job, the examples, billing periods, the audit
commands, PostgreSQL, TLS on three loopback addresses, resizing, restarts, paused nodes, `small.json`, and about 60 wrong commands and
requests. A sample CSV and a JSON Lines file were also sent in 75 forms in which people and spreadsheets save them. The dashboard was opened
after the fixes. Not tried: systemd, Kafka, the Java client's snippets, several machines, and the large benchmarks.

The first `bin/tally demo` took 97 s, build included. Of the 75 forms, 46 were acknowledged in full, two had no records, and 27 were refused, such
as `1,200`, `27.0` and a row of totals. They stay refused: a billing input should not guess.

## What tripped

| Trial | What happened | Now |
|---|---|---|
| The job guide and the word count example, pasted | Both read the ledger straight after `send` and printed nothing. One had the placeholder `LEDGER_PORT`. | They wait, and name the port. |
| The billing period example | It used a file that it did not create, and closed a period that had not ended. | It runs as written. |
| `cluster start --job-jar F` without `--job` | It created a `usage-totals` cluster, whose job cannot be changed to another schema. | Refused. On an existing cluster, the option is reported as ignored. |
| `job status` or `send` on a stopped cluster | No output until the timeout, 60 s by default. | They say at once that it is stopped, and still wait, because `send` should outlast a restart. |
| The README's cluster, or `cluster init`, in the checkout | `git add .` would take the data and the private keys. | A new directory has a `.gitignore`. |
| `cluster strat`, `--worker` | No suggestion. | "did you mean" |
| A directory for a file, or the reverse | Exit code 1, once with a message about ports. | Exit code 2 and the cause. |
| Totals requested from a worker's port | "does not exist on this node" | It says which role serves what. |
| `credentials revoke --node` after `remove-worker` | The name was unknown. | It is accepted if its credential file exists, so a misspelling is still refused. `add-worker` does not reuse such a name. |

Left: the demo's progress line can show more records visible than sent, because the feed's counters are sampled earlier. `curl -d @FILE` removes
the line breaks, and the refusal then names a field; [files.md](../docs/files.md) says so.

## Node logs

A local node's log is its redirected standard error. A logging library's rolling file would not cover what the JVM writes to that descriptor,
such as the reason for exit code 3, and neither would renaming the file. So the node copies the file and truncates it at 8 MiB, inside the write
that passes the limit, which needs no thread and loses no line. Under systemd, the journal bounds the log.

## "2 compiler directives added"

HotSpot prints this line whenever it reads a directives file.

| Option | Result |
|---|---|
| `-XX:-DisplayVMOutput` | Silent, but it turns off the stream that also carries thread dumps and the message for an exhausted heap. |
| Loading the file through the diagnostic command MBean | Silent, for 0.33 s of CPU and 11 MB per JVM. |
| `-XX:+DisplayVMOutputToStderr` (chosen) | Standard output is empty; the line is the first of the log. |

## A batch that is stuck on a faulty job

Rerunning it with corrected code was not built. A shuffle section is valid for its plan, range and partition, whichever attempt made it, and
relays, inboxes and the ledger may hold results of the old code. A safe rerun needs a replacement plan in the metadata log and its generation
in every section, attempt and commit. Swapping the JAR under a restart would be easy, but one worker with the old file would mix two versions.

Instead the stall is rarer and explains itself. An `AssertionError` is deterministic and now rejects the record. Any other `Error` raises an
alarm with its class and origin; before, there was none. After 10 s of such a stall, a change to the job is refused with
that cause; before, the command timed out and said that the change "will take effect". `ExampleJobsIT` stalls a batch with a stack overflow and
clears it with `-Xss`. Still open: if no retry can succeed, the records after the visible batch must be sent to a new cluster from their source.

## Repeated code

The two row views each had their own `getLong` and `setLong`, so that the JIT compiler would profile them apart. `EngineBenchmark` with the
long-key job, 1.8 million keys and a busy machine showed no gain, so they are now defined once.

| Median ns per record, three alternating runs | Map | Reduce |
|---|---|---|
| A copy in each view | 68, 68, 70 | 212, 236, 223 |
| One definition | 53, 62, 58 | 204, 187, 210 |

## A second trial, on the release candidate

On a fresh clone of `3ff1e61`, with 8 cores, the shell examples were extracted from the pages and run unchanged. It found no product defect.
The first `bin/tally demo` took 71 s, build included, and was exact.

| | Commands |
|---|---|
| Ran | The README's demo and `curl`; files; the audit commands; billing periods; an own job with its test and an upgrade; the word count; the Python client; both Java client snippets; PostgreSQL with its SQL; Kafka; TLS and credentials; adding and removing a local worker; a rolling restart; `small.json`; 1,000 seeds and one trace; one planted bug; the conformance suite; the `mvn` commands of `CONTRIBUTING.md` |
| Adapted | The three TLS hosts were addresses in one network namespace, with `cp` for `scp`. The archive and the spool went into a temporary directory. Kafka's two scripts were wrappers around its `kafka-tools` JAR. |
| Not run | `bin/test`, `.ci/run`, systemd, separate machines, the promise check, the other planted bugs, and the large and peer benchmarks. The dashboard was fetched but not viewed. `bin/simulate leader-capacity` with 400,000 sites was stopped after 150 s, before it had printed anything. |

| What tripped | Now |
|---|---|
| The job guide's `job load`, `job upgrade` and `job status` called `bin/tally` from the job's own directory, where it does not exist. | They use `$TALLY`, like the rest of the page. |
| The TLS example read the totals straight after `send`, and printed nothing. | It waits. |
| The same example ended in another directory, where the next commands' `--directory production` does not exist. | It does not change the directory. |
| `credentials issue --site 1-40000` printed 40,000 paths. | The example writes them to a file. |
| The HTTP example used `$WORKER_URL`, which no page sets. | It names the default address. |
| Two pages gave metrics their internal names, ending in `_percent`. `/metrics` exports them as `_ratio`. | The names to use are `block_log_usage_ratio` and `load_share_ratio`. |

Left: where no network interface has a hardware address, `tally send` and the client log a harmless Netty warning from `MacAddressUtil`.
