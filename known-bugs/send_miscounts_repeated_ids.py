"""`tally send` reports the repeated ids of a large, shuffled file as new records.

--control sorts the file."""
import json
import random

from harness import IS_CONTROL, START_MILLIS, USAGE_HEADER, Cluster, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    sequences = sorted(list(range(1_200_000)) + random.sample(range(1_200_000), 20_000))
    if not IS_CONTROL:
        random.shuffle(sequences)
    write_file(f"{work_directory}/usage.csv", USAGE_HEADER + "".join(f"5,1,{sequence},1000,{START_MILLIS},1,1\n" for sequence in sequences))
    result = json.loads(cluster.run_tally("send", f"{work_directory}/usage.csv", "--json", check=True, timeout=35).stdout)
    return report_result("duplicate_ids=20000", result, result["duplicate_ids"] in (20_000, None))


run_isolated(run_case)
