"""A job derives outputs from a private sum. With an expiry between amounts of 100 and 150, they follow a sum of 150, with no reject.

--control lets no key expire."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,variant,amount\n"
EXPECTED_TOTALS = {"difference": 250, "maximum": 250, "overage": 50, "threshold": 250}


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "PrivateTotalJob", expire_after="P1D" if IS_CONTROL else "PT1S"))
    cluster.start_cluster()
    for sequence, amount in enumerate((100, 150)):
        cluster.post_records(HEADER + "".join(f"1,{stream_id},{sequence},{variant},{amount}\n" for stream_id, variant in enumerate(EXPECTED_TOTALS, 1)))
        cluster.require_outcomes((sequence + 1) * len(EXPECTED_TOTALS))
        time.sleep(10)
    totals = {row["variant"]: row["total"] for row in cluster.read_rows("/v1/totals")}
    rejected_variants = [row["variant"] for row in cluster.read_rows("/v1/rejects")]
    is_correct = all(variant in rejected_variants or totals.get(variant) == total for variant, total in EXPECTED_TOTALS.items())
    return report_result(f"{EXPECTED_TOTALS}, or rejects", f"{totals} rejects={rejected_variants}", is_correct)


run_isolated(run_case)
