"""A job compares its private sum with the output before it copies it. After expiry, amounts of 100 and 150 give a total of 150.

--control lets no key expire."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,account,amount\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "PrivateTotalJob", expire_after="P1D" if IS_CONTROL else "PT1S"))
    cluster.start_cluster()
    for sequence, amount in enumerate((100, 150)):
        cluster.post_records(f"{HEADER}1,1,{sequence},7,{amount}\n")
        cluster.require_outcomes(sequence + 1)
        time.sleep(10)
    rows, reasons = cluster.read_rows("/v1/totals"), cluster.count_reject_reasons()
    return report_result("total=250, or a reject", f"{rows} rejects={reasons}", bool(reasons) or rows == [{"account": 7, "total": 250}])


run_isolated(run_case)
