"""An upgrade has lowered min_event_time. With a site's credential, `send` must check the order of the rows before the value of cluster.conf too.

No valid row of an unordered backfill that ends with one later row may become a `late` reject. The control has the lower value in cluster.conf."""
import re

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, write_file
from leads_support import parse_rows

ROW_COUNT = 1_000_000
END_MILLIS = 1_735_689_600_000
CONFIGURED_MIN_MILLIS = 1_767_225_600_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "IntervalUsageJob", min_event_time="2020-01-01" if IS_CONTROL else "2026-01-01")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=2, configuration=f"{configuration}batch_interval = 50ms\ncredentials = credentials\n")
    cluster.run_tally("cluster", "init", check=True, quiet=True)
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.run_tally("job", "upgrade", "--job-option", "min_event_time=2020-01-01", check=True)
    rows = (f"1,1,{sequence},{sequence % 10},{END_MILLIS - sequence},1\n" for sequence in range(ROW_COUNT))
    write_file(f"{work_directory}/backfill.csv", "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(rows) + f"1,1,{ROW_COUNT},0,{CONFIGURED_MIN_MILLIS},1\n")
    result = cluster.run_tally("send", f"{work_directory}/backfill.csv", "--credential", f"{cluster.directory}/credentials/site/1.pem", "--publication-timeout", "60s")
    require_condition(result.returncode == 0 or re.search("out of time order", result.stderr), "the send failed for another reason")
    totals = parse_rows(cluster.run_tally("audit", "reconcile", "--format", "csv").stdout)[0]
    reasons = cluster.run_tally("ledger", "rejects", "--format", "csv", check=True, quiet=True).stdout
    late_count = sum(row["reason"] == "late" for row in parse_rows(reasons))
    actual = f"{totals['rejected']} rejected, {late_count} of them as late, and {totals['billed']} billed, with exit_code={result.returncode}"
    return report_result("0 rejected rows, and 0 with the reason late", actual, totals["rejected"] == "0" and late_count == 0)


run_isolated(run_case)
