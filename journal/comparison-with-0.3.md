# 0.4 beside 0.3.0 and Flink

`1f996ecd` and `3e23218e` ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, and Flink with 10 s checkpoints before each run of `3e23218e`. All totals were exact, and no run was discarded.

| Workload and measure | 0.3.0 | 0.4 | Target |
|---|---|---|---|
| `peak.json` on 16 CPUs: million records per CPU-second | 1.59, 1.53, 1.95 | 2.02, 2.62, 2.16 | 4 times Flink's 0.92: **missed**, 2.3 times |
| million records/s, of 21 offered | 13.4, 13.5, 16.2 | 13.5, 11.9, 15.4 | twice Flink's 12.7: **missed** |
| visible p99, s | 36, 45, 26 | 46, 26, 22 | 2: **missed** |
| disk bytes per record | 38.3, 40.8, 37.8 | 39.5, 38.0, 39.2 | 29: **missed** |
| `tuvara-realistic.json` for 60 s: cores | 2.59, 2.30, 2.36 | 2.44, 2.29, 2.83 | 0.65 times: **missed**, 1.03 times |
| acknowledgement p99, ms | 75, 70, 70 | 72, 71, 74 | 100 |
| visible p99, ms | 1,206, 1,176, 1,182 | 1,172, 1,165, 1,196 | 2,000 |
| disk bytes per record | 51.8, 51.6, 51.7 | 54.0, 54.2, 54.0 | 40: **missed**, and 4% worse |

At the peak, the median efficiency rose 1.36 times, but the nearest two runs differ by only 4%. Both releases left about half of the CPUs idle and wrote 0.45 to 0.66 GB/s, so the disk is the likely limit; its rate was not measured apart.
The realistic runs are shorter than a round of images. The profiles and the attempts are in [the per-record path](per-record-path.md) and [fixed costs](fixed-costs.md).
