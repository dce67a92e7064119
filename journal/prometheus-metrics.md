# Prometheus metrics and latency histograms

The exporter formatted text itself, and had neither labels nor histograms. `batch_latency_seconds` starts at a batch's cut, so it omits up to a batch interval, and no metric could be compared with the limit of 2 s.

## The library

| Option | Result |
|---|---|
| `prometheus-metrics-core` in the roles | Not built. Roles count in integers that the simulator and the dashboard read, and every worker would load the library at its start. Latencies also arrive per block, and would need one call per record. |
| The client's model and text writer, filled at each scrape | Chosen. Three JAR files of 245 kB, which only `PrometheusFormatter` uses. The start of 1,000 nodes was not timed again. |

`MetricSnapshots` refuses a gauge `x` beside a counter `x_total`, which would have failed the whole scrape; counters are therefore written as their own group. The writer prints every value as a double, so `1` became `1.0`.

## Where latency is measured

The receiving worker measures both latencies on its own monotonic clock. It reads most sockets only just before it ends a block, so the time of the read would hide nearly all of a frame's wait.
A block's records instead count as arriving uniformly since the previous block ended. Each poll tells a worker the last published range of its segment, and how long ago it was published, so the poll interval adds no error.

A histogram on the leader was not built, because the leader sees a block only in a full report, about twice per batch.

## Agreement with `tally bench`

Three workers, 6,000 sites and 200,000 records/s for 60 s, scraped by a Prometheus server, on a machine with a load average of 120 to 190. Milliseconds:

| Run | Acknowledgement p50; p99: bench | metric | Visibility p50; p99: bench | metric |
|---|---|---|---|---|
| 1 | 37; 76 | 33; 69 | 670; 1,465 | 670; 1,413 |
| 2 | 39; 199 | 35; 70 | 732; 1,534 | 723; 1,521 |

The cause of the different acknowledgement tail in run 2 was not isolated. The benchmark also counts delays in its feed and in unread sockets, which a worker cannot see.

That server evaluated every query of `deploy/grafana-dashboard.json`. Grafana itself was not run.
