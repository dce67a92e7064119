# Reloading the job after each poison record stalled billing

Found by an independent, model-run check of the fix for bug 31, which caused it. A job built a large rate table in `definePipeline`. With 200 poison records, billing took 164 s instead of 12.5 s. With a larger table, one poison record exhausted the screening process's heap on every attempt.

The process reloaded the job after every failed call, while it still held the previous pipeline and the configured one.

It now holds one pipeline at a time. If the previous classes are retained anyway and the reload exhausts the heap, it reports the records found so far, and another process continues. It always reloads after a stop, an exhausted stack or heap, or a linkage error. After an error that the job throws on purpose it reloads only until the task has spent 1 s on reloads; never reloading there would have brought bug 31 back for small jobs.

The cost: each stopped or overflowing call still takes one `definePipeline`. Past that second, a job that leaves a `ThreadLocal` half written when it throws an `Error` can fail on later records, as it can after an exception.

`ProcessSandboxTest` shows the exhausted heap. The duration was checked only on a cluster.
