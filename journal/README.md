# Journal

One entry for each key decision: the problem, the options tried with their numbers, and what failed. Entries describe the
code at the time they were written; [docs/](../docs/architecture.md) describes it today.

Each file in [bugs/](bugs) covers one bug: who found it, how it showed, its cause, its fix and its test. [suspected-bugs.md](bugs/suspected-bugs.md) and [leads-after-0.4.md](bugs/leads-after-0.4.md) have the verdicts on suspicions, [loosened-checks.md](loosened-checks.md) a review of the simulator's checks, and [second-readings-after-0.4.md](bugs/second-readings-after-0.4.md) one of changed tests. [Bugs found by simulation](bugs/found-by-simulation.md) are listed together.

## Design and structure

| Entry | Summary |
|---|---|
| [Preliminary study: the starting design](preliminary-design-study.md) | The design that the first code was written against, with its reasons; nothing here was measured on a running pipeline. |
| [Preliminary study: hardware limits](preliminary-roofline-study.md) | Costs of the primitives, measured with small Java 17 programs before any pipeline existed, and the roofline summed from them. |
| [Design review before 0.1.0](design-review.md) | A review of the whole repository and its first complete CI run found three failing tests, four ambiguous class names and little dead or duplicated code. |
| [Modules, and three hash tables](module-layout.md) | The site client and the nodes lost unused dependencies; two special hash tables stay for their speed. |
| [Modules in groups, and five modules from `cluster`](repository-layout.md) | The modules that users do not name are grouped by layer, and `cluster` is five modules without a package cycle. |
| [The control plane by feature](control-plane-by-feature.md) | Each feature has one package per role, and the dispatchers list them. |
| [The leader reconciles views instead of running protocols](level-triggered-leader.md) | One mechanism, "compare what is reported with what should be, and send what is missing", covers launch, retry, recovery, speculation, moves, failover and ledger loss. |
| [The leader's decisions are functions of its state](pure-scheduler.md) | Policies return commands and are tested by tables; measuring them found that one slow CPU stalled every batch for 10 s. |
| [Half the settings, and one scale of times](settings-and-timeouts.md) | Limits that only tests need are fixed for other clusters, and the roles share nine times. |
| [Rotating the authority](authority-rotation.md) | A credential file trusts two authorities during three steps, so nothing stops and a site needs one new file. |
| [Every credential is a client certificate](security.md) | One mechanism, mutual TLS with the role in the certificate, covers nodes, 40,000 sites and operators on all three ports, for 1.14 to 1.15 times the CPU of plaintext. |
| [The dashboard's data](dashboard.md) | Followers forward the dashboard's request to the leader over the node protocol, and workers report their own stage times, because polls were too coarse to draw a batch. |
| [Prometheus metrics and latency histograms](prometheus-metrics.md) | The receiving worker measures each block's latencies; its p99 of visibility is within 4% of the benchmark's. |
| [Untrue alarms and status](untrue-status.md) | Four claims that the leader inferred are now reported by the node that knows, or called unknown. |

## Input and ids

| Entry | Summary |
|---|---|
| [When a site leaves its receiver](client-failover.md) | A site tries another receiver after 400 ms of silence but keeps the first connection and accepts its late answers, because closing it made 40,000 sites collapse a cluster that was only briefly slow. |
| [Site spool](site-spool.md) | The spool writes each frame with its id to the shared record log, sends only what it reads back from there, and deletes whole files once they are acknowledged. A state beside them lists the files and the source cursor, so that a lost file is reported. |
| [Senders ask which of their ids are missing](publication-queries.md) | Two queries a minute, answered from the sequence index, let a sender resend exactly what any restore or loss removed. |
| [Reading CSV and JSON Lines](text-input.md) | One reader serves HTTP and `tally send`; it accepts harmless differences in how a file was saved, refuses whatever could change a bill, and `send` parses once into a spool. |
| [A registry of files without ids](source-registry.md) | A file is compared with a logged hash and sent only after its entry is published, which costs one batch interval and refuses every edit. |
| [Summaries that find every excerpt of a file](file-summaries.md) | Column bounds and a truncatable Bloom filter have no false negatives, take 18 MB for 10,000 files, and refused no new file of 100 rows or more. |
| [Unknown files after an upgrade](unregistered-earlier-files.md) | An edit of an old file cannot be recognized, so unknown files stay refused while the id index has an unregistered one. |
| [Kafka source](kafka-source.md) | The source is a stateless client that derives an id from topic id, partition, leader epoch and offset, and accounts for unused offsets and undecodable messages with placeholder frames. |
| [A Kafka offset says whose it is](kafka-offsets.md) | Its metadata names the cluster and a thinning list of batches, so the source refuses foreign offsets and rewinds after a restore; a local file remembers what a reset or a deleted topic erases. |
| [Kafka topics are registered](kafka-registry.md) | The metadata log has the admitted offsets of each topic id, the planner enforces them, and one command moves billing to a mirror. |
| [The id index packs old intervals](id-index.md) | Closed streams live in immutable layers that are also the snapshot, and openings are limited on real intervals. |
| [Proving duplicates](duplicate-proof.md) | Released blocks stay on the workers as originals, each resend is compared value by value, and a later cut commits the verdict; hash sums lost because resends are cut differently. |
| [Keeping rejects until they are resolved](open-rejects.md) | Whether a reject is open follows from the accepted ids and logged filters, and the open ones are carried forward in the audit trail, so nothing is kept per reject in memory. |

## Jobs and time

| Entry | Summary |
|---|---|
| [The job API and job versions](job-api.md) | Jobs are written against row views over primitive columns, and everything that can change (code, options, closed periods, lookup tables) is part of a batch's plan, so a replay needs nothing else. |
| [One outcome per record, and one behaviour per JAR](job-outcomes.md) | Defaults are stated, split records are settled in the ledger, expiry keeps totals, every version has one class loader, and workers compare samples. |
| [Keyed stages](keyed-stages.md) | Stages share the partition numbers, request forwarded rows from all workers, and refuse whole records. |
| [Appended input fields and wider ranges](schema-evolution.md) | A marker before each appended column makes the rows of every schema version readable without a rewrite. |
| [Emitted events are items of the audit trail](emitted-events.md) | They reuse its replicas and backups; a delivery's cursor is in Kafka, and a logged copy bounds expiry. |
| [Plan time, the watermark and wrong event times](plan-time.md) | A majority of clocks gives plan time, a separate clock that stops in a stall expires state, and the watermark waits for the slowest stream and for unplanned input. |
| [Finality, expiry and watermark holds](finality-and-expiry.md) | A logged bound evicts keys, expiry names its fields, and a logged hold keeps our own senders from making records late. |
| [Unsealed keys and lost deferrals](unsealed-keys-and-lost-deferrals.md) | An upgraded cluster with final rows plans no record before `seal-keys`, and key expiry pauses whenever a deferral may be lost. |
| [A replan replaces every plan without an intent](replan.md) | An upgrade or a quarantine gives the unpublished batches new plans over the same records, and plan hashes keep the old work out. |
| [Poison records are judged in a child process](poison-records.md) | The worker stops a suspicious call early, and only two workers' child processes can make its record a reject. |
| [Map output and its checks](map-output.md) | A map task sends each partition one bit-packed section with only the fields that the reducer uses, puts its control totals in one home partition, and adds a checksum that proves all partitions saw the same execution. |
| [Map output follows the heaps](map-output-limit.md) | A `flatMap`'s rows are encoded in pieces, batches follow the measured output, and a limit in the plan is the last resort. |
| [Rejects in a reducer](reducer-rejects.md) | A range is decoded once for all lookups that wait for it, and a repeated reason is stored once. |
| [Hashes of logical values](logical-digest.md) | Output hashes cover no encoding, and the sum of row digests does not depend on the partition count. |
| [The state table](state-table.md) | Rows are dense, in insertion order, behind a tagged index of ints, and are looked up 256 at a time; this beat rows stored in the hash slots on memory, on checkpoints and slightly on speed. |
| [State memory is admitted against the heaps that survive a domain](state-memory.md) | Input stops while a domain's partitions can still be recovered, and resumes once there is room. |
| [Workers spill whole partitions](spilling.md) | State beyond the heaps slows batches, and no longer stops input. It replaces the row above. |
| [Billed records and reversals](billed-records.md) | A replay of the archive yields the billed records, and a reversal is a control command whose ids the metadata log holds. |

## Storage and the ledger

| Entry | Summary |
|---|---|
| [One write-ahead log that can tell damage from a torn tail](record-log.md) | Every store shares a log whose file names carry a salt and whose headers carry the synced offset; it overwrites recycled files through the page cache, because direct I/O gained nothing. |
| [Blocks and checkpoints share one record store, and copies are pulled](worker-logs.md) | One small layer of deletable records over the write-ahead log serves both kinds of data, and one paged fetch serves new checkpoints, repair and single-copy tails. |
| [Blocks are tracked as interval sets, with one segment per worker start](block-intervals.md) | Replacing "a cursor per segment, and replicas are contiguous" by plain sets of blocks removed three special cases and one source of duplicates. |
| [Group commit: aligned blocks, one sync for three](group-commit.md) | A block costs about a millisecond of CPU in wake-ups and syncs whatever it holds, so neighbours end their blocks together and share one `fdatasync`. |
| [Direct I/O and length classes](direct-io-and-length-classes.md) | Direct I/O saves 0.2 to 0.45 cores once released blocks are retained; length classes save 4 to 5% of the bytes. |
| [Incremental checkpoints, in short chains that only workers know of](incremental-checkpoints.md) | Increments cut the checkpoint bytes by a third or more, but on a virtual machine the log's growth into new page cache costs most of the saved CPU for the first minutes. |
| [The commit is the state's changelog](state-changelog.md) | Lost partitions are read from the ledger and kept warm, and checkpoints are rare; the byte targets are still missed. |
| [The reducer's image is the checkpoint and the ledger's state](one-image.md) | One format replaces increments and most merges; the ledger's CPU falls, and disk bytes do not. |
| [The ledger keeps no key in memory](ledger-storage.md) | Commits go to a log and are merged lazily into one snapshot per partition; lookups skip records with Bloom filters that are built on first use. |
| [The audit trail is derived after the publish, and every copy is the same store](ledger-audit-trail.md) | Manifests, rejects and final rows are copied from the sink off the critical path, compacted against a cumulative state, and replicated by one symmetric page protocol. |
| [The audit index on disk](audit-index-segments.md) | Only recent batches and rejects are indexed in the heap. |
| [Sorted final rows](sorted-final-rows.md) | Closed months are immutable runs with an index on disk, and a standby fetches them in pages. |
| [Cached states for lookups](lookup-cache.md) | Lookups load and advance an indexed state, which serves about 19,000 a second on 4 cores. |
| [Lookups have their own limit](lookups-beside-scans.md) | Slow exports no longer make lookups fail, and all scans share one budget of tasks. |
| [Parquet exports](parquet-export.md) | Apache's writer without Hadoop gives 40% of the CSV's bytes in under twice its time. |
| [How the PostgreSQL ledger stores totals](postgresql-layout.md) | A commit is one table row of arrays, merged into per-partition snapshots in the background, because no layout with a table row per key keeps up with 2 million changed keys a second. |
| [A PostgreSQL ledger names its own copy of the data](postgresql-confirmation.md) | One row, valid only for the server start and the transaction that wrote it, exposes restarts, failovers and restores; checksums that SQL can verify double the time of a lookup. |

## Failures, restores and membership

| Entry | Summary |
|---|---|
| [The metadata log](metadata-log.md) | MicroRaft 0.9 runs behind the project's own store, transport and snapshots, and a restart gate makes it safe on an old, empty or damaged disk. |
| [The worker timeout follows the cluster's own delay](failure-detection.md) | A fixed 300 ms timeout made overload feed itself; scaling it by the median worker's recent delay stopped that without slowing the detection of one paused worker. |
| [Health is measured progress](health.md) | A node that answers polls can still stall the cluster, so the leader measures disk and link waits and moves load away. |
| [A busy node says so from a second thread](busy-notices.md) | On four CPUs, long actions caused 53 elections; notices that need CPU progress ended them without a longer timeout. |
| [Node connections recover by kernel timeouts, not heartbeats](node-connections.md) | A connection between nodes is dropped when its data goes unacknowledged for two seconds, so recovery from a partition takes about a second and idle nodes send nothing. |
| [A receiver replaces its replicas by itself, on a ring](replica-replacement.md) | Peers are the next workers on a ring of alternating failure domains, and timeouts are counted in timer ticks and stretched by the observed commit latency. |
| [Recovery stays pure lineage; retained slices and a standby are settings](recovery.md) | Lineage replay holds the 2 s targets at the worst phase of a batch on 32 cores, but not always on 8; the two faster designs cost memory or CPU in every batch, so they are off. |
| [The ledger fails over to a copy that pulls published batches](ledger-failover.md) | A change of holder is logged and raises the shard's epoch, a majority of the coordinators confirm each read, and workers keep their outputs until the copy has them. |
| [Losing a machine with the leader, a ledger node and a worker](machine-loss.md) | Detection overlaps the election, sites no longer feed their own timeouts, and several shards per node stay off, since warm states gain as much for less. |
| [Long stalls after a restart of all nodes](long-stalls.md) | A replay that exceeded the replay window mapped each later batch many times, once for every group of partitions that became ready; the leader now waits and maps it once. |
| [A restart of all nodes waited for the metadata log, not for checkpoints](restart-of-all-nodes.md) | Coordinators replayed minutes of cuts and lost their leadership while they did; frequent snapshots and a replay that yields took the stall from 8.4 to 10.7 s down to 6.6 to 8.7 s. |
| [Deleting the worker fence](worker-fence-removal.md) | Time waits after a restart beside a dead worker, because no file that can be rolled back proves that it need not. |
| [Possible losses](possible-loss.md) | A logged version of each worker's directory shows when two domains have lost data together. |
| [A history is a list of random branches](forks.md) | Every copy is compared by the random id of the leader that wrote it, so a partial restore stops the cluster instead of changing a bill. |
| [A fork is resolved by rolling forward](roll-forward.md) | Ledger nodes copy the metadata log before they publish, so lost coordinators cost no published batch. |
| [The object store](object-store.md) | A create reports whether the object has the caller's bytes, so retries are safe; a server that ignores conditional writes is refused. |
| [The archive on the publication path](archive-publication.md) | Ledger nodes upload blocks, and a conditional manifest precedes publication; it costs about 11% more CPU, and misses its latency target. |
| [Backup and restore](backup-and-restore.md) | A restore writes the disks of a cluster that has lost its ledger, so the existing recovery replays and verifies the batches. |
| [Zones](zones.md) | Built, model-checked and measured, but reverted before its verification finished. |
| [The configuration is logged, and each start is confirmed](logged-configuration.md) | A worker acknowledges only after a majority of the coordinators or a confirmed peer has confirmed it, and a node's entry changes only if its own file and the leader's agree. |
| [Ledger nodes and coordinator addresses change in a running cluster](ledger-membership.md) | The states of ledger nodes only advance, so lists from different timelines merge; a coordinator's move is logged before it restarts. |
| [A ledger shard chooses the moment of its exit](rolling-restart.md) | Resizing and restarting under load stalled the ledger for less than 2 s, except for the restart of the ledger itself; timing its exit and shortening its start took that from 2.5 s to 1.3 s. |
| [One logged feature level](feature-level.md) | A new release behaves like the old one until the operator finalizes; support is read from open connections. |

## Overload and speed

| Entry | Summary |
|---|---|
| [Under overload the sites wait](admission.md) | The leader limits input to the measured rate of publication and waits for a silent worker as long as its replay would cost, which turned a collapse into a level rate. |
| [Overload levels off](overload.md) | Past CPU saturation the cluster spent its time on input that it discarded and on tasks that it repeated; a read window and timeouts that follow progress raised the rate on 2 CPUs from 1.5 to 6.8 million visible records/s. |
| [Half of the reads go to the oldest backlog](oldest-data-first.md) | Busy sites bore a whole backlog; the p99 after a burst fell from 18 s to between 11 and 13 s in the valid runs. |
| [Busier machines get smaller shares](load-shares.md) | With even shares the slowest of 32 machines set the pace and was taken for dead; following each machine's CPU utilization raised the rate held from 14.4 million records/s to between 19.2 and 20.8. |
| [One transport, with priorities and credits](transport.md) | Sending by priority against credits, and repeating a request only when it is known to be lost, cut the visible p99 at 14 million records/s on six machines from 1.9 to 3.9 s to 1.5 to 1.7 s. |
| [The relay grid has one relay per row](shuffle-relays.md) | Two relays per row carry a batch in 3N messages where the first grid took 2N√N; below 50 workers nothing beats the direct shuffle measurably. |
| [Brief polls while nothing is wrong](worker-polls.md) | Failure detection needs ten answers a second, but the scheduler needs two full reports; the other polls now get an empty answer. |
| [Where one leader stops being enough](leader-capacity.md) | The leader needs 0.2 cores at 1,000 workers and 0.35 with 400,000 sites as well; it falls behind between 3,000 and 5,000 workers, and from about 800,000 sites a snapshot can cost it the leadership. |
| [Site sockets are polled at an interval and bypass Netty's channels](site-socket-polling.md) | Reading a frame and acknowledging it costs about 24 µs, against 18 for a bare C loop; most of it is cache misses in the kernel, on a connection that is used once a second. |
| [The engine's loops](engine-loops.md) | Pages per partition and a sorted copy of a batch's rows make map and reduce 1.35 times as fast; aligned rows and buckets gained nothing. |
| [The per-record path](per-record-path.md) | A profile of the whole cluster; cheaper codec loops and prefetched pages save 23% of the map and 9% of the reduce, and the target is missed. |
| [CPU per record after the correctness work](cpu-per-record.md) | Longer blocks and eight small changes pay for what was added since 0.1, but the target of 0.8 times its CPU is missed. |
| [A last profile of the reference load, and the idle latency](cpu-profile.md) | A flat sequence index saves 0.03 of the 0.22 cores that separate the reference load from its target, a third of the CPU is socket calls, and the idle acknowledgement p99 fell from 52 to 29 ms. |
| [Fixed costs are diffuse, and the kernel sets the floor](fixed-costs.md) | Grouped ledger writes and compiler options save 2 to 3% each; the targets for CPU, disk bytes and an idle cluster are missed. |
| [Batches of 100 ms: the tail was the ledger's index image](short-batches.md) | The median batch was already fast enough; the p99 came from a busy machine and from an index rewrite that stopped commits for 130 ms. |
| [JVM options: less compilation, and a heap that neither balloons nor shrinks](jvm-options.md) | Twelve JVMs that each compile the same libraries and grow their own heap cost more than the record path; four groups of options cut 0.46 cores and 8 GB. |
| [Starting many JVMs](class-data-archive.md) | A class data archive made by a one-batch training run cuts a worker's start-up CPU by 43%, and saves memory only once archive relocation is turned off. |
| [Hundreds of workers on one machine](many-workers-on-one-machine.md) | A worker's cost is its wake-ups, about 250 µs each on cold caches; halving them brought 300 workers from 12 cores to under 8, and let 1,000 nodes keep up once their code is compiled. |
| [Heavy sites are read at once](heavy-sites.md) | The busiest sites fell behind in three data centres; twelve servers now carry 40 million records/s at a p99 of 2.0 s. |

## Measurements

| Entry | Summary |
|---|---|
| [Releases and their commits](releases.md) | The commit and the format version of each release. |
| [The baseline](baseline.md) | The tag `baseline` marks commit `0b6a6b10d690218be0705a7c56e243b43c1bf98b`, the first that was seen to hold the whole Tuvara workload exactly with a visible p99 under 2 s. |
| [The targets, measured against the baseline](target-measurements.md) | A first series found no CPU gain over the baseline; two more found 24% and 15%, which leaves the CPU target missed by 12%, while the latency and stall targets hold in all but a few runs. |
| [The comparison with 0.1 on 32 cores](comparison-with-0.1.md) | The reference workload takes 0.92 times the CPU and 53% of the disk bytes; hundreds of workers and a restart got worse. |
| [Where the time goes with 300 workers](where-the-time-goes.md) | On one machine, a batch takes 226 ms against a limit of 40, and the workers mostly wait for a core or for map output. |
| [What the fixes of 0.3.0 cost](cost-of-the-fixes.md) | Nothing measurable in the reference workload, 3 to 14% more CPU with 300 workers, and a second without input after a restart of all nodes. |
| [Speed on other traffic](wide-workloads.md) | Key skew, id patterns and cluster shape change the cost little; the outliers were ledger reads, text parsing and an idle cluster, and lookups still miss their limit at full size on 8 cores and in a huge partition. |
| [Peak throughput needs a gigabyte a second of disk](peak-throughput.md) | 21 million records/s hold on about 8 of 16 CPUs with a visible p99 under 2 s if the disk sustains 1.1 GB/s; on a disk that sustains half of that, no version holds them for long. |
| [The peak rate on several machines](peak-rate.md) | Fewer bytes, two batches per interval and less background work took six machines to 20 million records/s; thirty level off at 85 million, limited by CPU. |
| [Scaling on separate machines](scaling-on-separate-machines.md) | 32 workers hold 6.6 to 7.2 times the rate of 4, though not at the same p99, and 300 worker machines stayed exact under the full workload through the loss of the leader and a failure domain. |
| [Scaling figures of 0.1.0 to 0.3.0](scaling-figures.md) | Runs with 4 to 1,000 nodes, and the stalls while workers are added, removed and restarted. |
| [Performance before release 0.4](performance-before-0.4.md) | The earlier releases' figures, with their targets, overload and the cost of each stage. |
| [Other figures of releases before 0.4](earlier-figures.md) | The cost of jobs, and of one ledger shard. |
| [Ten times the brief in three data centres](three-data-centres.md) | A billion keys are exact at 20 million records/s; checkpoints wait for their replication, and moves are paced by bytes. |
| [0.4 beside 0.3.0 and Flink](comparison-with-0.3.md) | Peak efficiency rose 1.36 times; the reference workload's CPU time and the peak rate did not improve. |
| [Heavy sites](heavy-sites.md) | A socket with bulk data is read at once, and polled again when that ends. |
| [The two-hour soak](soak.md) | Two hours at 2 million records/s with 360 random faults were exact on the release candidate; workers, the ledger and recovery time showed no upward trend, while the coordinators' audit archive grew, as it should, and their memory rose by a fifth. |

## Testing

| Entry | Summary |
|---|---|
| [The simulator](simulator.md) | The whole cluster runs on one thread behind `NodeEnvironment`, and durability is checked by recovering copies of the synced bytes, because waiting for a lost record needs too many coincidences. |
| [What one seed in 3,000 found in the new protocols](rare-seeds.md) | No wrong total; but a drain that never ended under load, replans limited to one a second, false alarms, and five errors of the checks. |
| [The feed and the checker](feed-and-checker.md) | Every record is a pure function of the seed, its site and its index, so the feed stores only cursors and acknowledged intervals, and the checker recomputes 90 million totals without trusting the engine. |
| [Fault runs on real processes](real-process-faults.md) | No run lost or double-counted a record; what the runs found were feedback loops under overload, which the simulator cannot see because work costs it no CPU. |
| [The independent promise check](promise-check.md) | A black-box checker, written from the requirements and the documents without the product's own checker, found no lost or double-counted record, six smaller defects that are now fixed, and one missed time limit on an overloaded machine. |
| [Checking the wrong-answer fixes from outside](wrong-answers-check.md) | The reported cases passed on real processes; variations of them found the gaps, and one replaced check was weaker than before. |
| [A first-time trial from the README](new-user-trial.md) | A first-time trial from the README found no wrong total and no departure from the specified interface, but three examples that did not work as written and several misleading answers to mistakes. |
| [Tests that notice small bugs](surviving-mutants.md) | Fifteen one-line bugs, among them a missing `fdatasync`, passed every test; model tests and a trace of system calls now fail on each. |
| [The external regression scripts after the redesign](outdated-regression-scripts.md) | Of 198 scripts, two showed regressions in the resolution of forks, and 22 needed a new procedure. |
| [Tests run in parallel, with reserved ports](parallel-tests.md) | Building modules concurrently and running three process tests at a time took `.ci/run` from 19 minutes on 32 idle cores to 14.5 minutes on 10 cores of a busy machine. |
| [CI builds once, and runs its phases concurrently](concurrent-ci.md) | Two stages of concurrent phases follow one build; 32 cores took 13 to 14 minutes, and a saturated machine 25. |
