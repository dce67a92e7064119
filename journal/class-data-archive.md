# Starting many JVMs

A class data archive made by a one-batch training run cuts a worker's start-up CPU by 43%, and saves memory only once archive relocation is turned off.

## The problem

A thousand workers must start on one machine within two minutes, and `cluster status` must answer within three seconds
although it waits one second for paused nodes.

## Design

The launcher runs `ClassArchiveTraining` once per build: all roles in one JVM, one record through to a release, and the
`send` and `status` commands. The JVM writes the loaded classes (31 MB) at exit, and commands and nodes map that file. A
committed class list would go stale, and training on each cluster's first node would miss the classes that only traffic
loads. Any failure leaves no archive, and everything still works.

Each build has its own directory, named by a checksum of the sources, so a rebuild changes neither the JAR files nor the
archive of a running node.

## Measurements

50 idle workers with lean options, JDK 17.0.15, two runs each, on a 32-core machine with a load average of about 40. The
first two rows alternated; the third ran two minutes later.

| | ready after | CPU per worker | PSS per worker |
|---|---|---|---|
| the JDK's default archive | 8.3, 9.0 s | 1.21, 1.24 s | 62 MiB |
| trained archive | 5.0, 5.7 s | 0.72, 0.78 s | **68 MiB** |
| trained archive, `ArchiveRelocationMode=0` | 4.3, 4.7 s | 0.69, 0.69 s | 45 MiB |

The wrong guess was that a mapped archive is shared. This JDK maps it at a random address by default and patches its
pointers, so every process gets a private copy, and the archive cost 6 MiB instead of saving 17. Only lean workers turn
relocation off, because it is address randomization. The gain is 23 GB at 1,000 workers, by extrapolation.

`cluster status` fell from 1.16 to 1.24 s of CPU to 0.90 to 0.92 s. With every coordinator and the ledger paused, it answered in 1.9 s on
two cores.

## Finding processes again

A process id alone is not enough: ids are reused, and a killed node stays a zombie in a container without an init process.
A node counts as running only if its command line has a marker with the node name and cluster id. A killed JVM loses its
command line before it closes its sockets, so a restart first waits for the ports.

## Methods that were never compiled

One build cost 3 to 9% more CPU than its predecessor, also on threads whose code had not changed. In a profile, protobuf's `MessageSchema.writeTo` ran in the interpreter in all twelve
JVMs, for 2.6% of all samples. A second installation of the same build compiled it. The first guess, repeated deoptimization, did not fit the compilation logs.

This matches JDK-8306460, which JDK 21 fixes: a method that is in the compiler's queue when the training run exits is archived with its "queued" flag, and no JVM that maps the archive ever queues it again. Which
methods are hit depends on the timing of one run per installation. The training run now uses `-Xint`. On an idle machine it took 23 to 24 s instead of 17 to 18; `-Xbatch` took 19 s on a busy one, but other threads can still be in the queue at exit.
