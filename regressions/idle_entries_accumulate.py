"""An idle cluster with an archive logs an entry every 2 s. The manifest of the next batch must not grow with the idle time.

--control sends the next record at once."""
import glob
import os
import time

from harness import IS_CONTROL, create_records, format_records, report_result, run_isolated
from stress_support import StressCluster

IDLE_SECONDS, MAX_GROWTH_BYTES = 100, 500


def run_case(work_directory):
    cluster = StressCluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{work_directory}/archive"')
    cluster.start_cluster()

    def measure_next_manifest(sequence):
        cluster.post_records(format_records(create_records(sequence, sequence + 1)))
        cluster.require_outcomes(sequence + 1)
        return os.path.getsize(max(glob.glob(f"{work_directory}/archive/manifests/*/*")))
    usual_bytes = max([measure_next_manifest(sequence) for sequence in range(4)][1:])
    time.sleep(0 if IS_CONTROL else IDLE_SECONDS)
    growth_bytes = measure_next_manifest(4) - usual_bytes
    return report_result(f"a manifest of {usual_bytes} bytes, and at most {MAX_GROWTH_BYTES} more", f"{growth_bytes} more", growth_bytes <= MAX_GROWTH_BYTES)


run_isolated(run_case)
