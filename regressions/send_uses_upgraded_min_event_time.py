"""An upgrade lowers min_event_time. A file has unordered rows that only the new value admits, and one current row. None is late."""
import random

from harness import Cluster, START_MILLIS, format_job_configuration, report_result, run_isolated, write_file

OLD_ROW_COUNT, JULY_1998_MILLIS = 600_000, 900_000_000_000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2,
                      configuration="batch_interval = 200ms\n" + format_job_configuration(work_directory, "IntervalUsageJob", watermark_max_lag="PT1S"))
    cluster.start_cluster()
    cluster.run_tally("job", "upgrade", "--job-option", "min_event_time=1990-01-01", check=True)
    event_times = [JULY_1998_MILLIS + random.randrange(600_000) for _ in range(OLD_ROW_COUNT)] + [START_MILLIS]
    path = f"{work_directory}/usage.csv"
    write_file(path, "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(
        f"1,1,{sequence},7,{event_time},1\n" for sequence, event_time in enumerate(event_times)))
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(len(event_times))
    totals = cluster.read_audit_totals()
    expected, actual = (len(event_times), 0), (totals["billed"], totals["rejected"])
    return report_result(f"billed, rejected={expected}", actual, actual == expected)


run_isolated(run_case)
