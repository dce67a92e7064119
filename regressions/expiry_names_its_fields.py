"""A cluster and an upgrade refuse an expiry that names no field. With one that leaves out the private sum and the last counter,
the totals continue after the key has expired.

--control lets no key expire."""
import os
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,variant,amount\n"
EXPECTED_TOTALS = {"counter": 150, "difference": 250, "maximum": 250, "overage": 50, "session": 2 if IS_CONTROL else 1, "threshold": 250}
EXPIRE_AFTER = "PT24H" if IS_CONTROL else "PT1S"
EXPECTED_CALL = f'.expireAfter(Duration.parse("{EXPIRE_AFTER}"), SUM, LAST_COUNTER, SESSION_LENGTH)'


def create_cluster(work_directory, **job_options):
    os.mkdir(work_directory)
    return Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "PrivateTotalJob", expire_after=EXPIRE_AFTER, **job_options))


def run_case(work_directory):
    refusals = [create_cluster(f"{work_directory}/refused", names_fields="false").start_cluster(check=False)]
    cluster = create_cluster(f"{work_directory}/accepted")
    cluster.start_cluster()
    refusals.append(cluster.run_tally("job", "upgrade", "--job-option", "names_fields=false"))
    for sequence, amount in enumerate((100, 150)):
        cluster.post_records(HEADER + "".join(f"1,{stream_id},{sequence},{variant},{amount}\n" for stream_id, variant in enumerate(EXPECTED_TOTALS, 1)))
        cluster.require_outcomes((sequence + 1) * len(EXPECTED_TOTALS))
        time.sleep(10)
    totals = {row["variant"]: row["total"] for row in cluster.read_rows("/v1/totals")}
    refusal_count = sum(result.returncode != 0 and EXPECTED_CALL in result.stderr for result in refusals)
    return report_result(f"{EXPECTED_TOTALS} refusal_count=2", f"{totals} refusal_count={refusal_count}", totals == EXPECTED_TOTALS and refusal_count == 2)


run_isolated(run_case)
