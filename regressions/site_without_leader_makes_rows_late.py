"""An upgrade has lowered min_event_time. A site that cannot reach the leader must not check a file's time order with the value of its cluster.conf.

It would ignore the older rows and send the unordered file, and valid rows would become `late` rejects. With --control, the site reaches the leader, and the file is refused."""
from connectors_support import block_traffic, restore_traffic
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated, write_file
from leads_support import parse_rows

OLDER_ROW_COUNT = 1_000_000
END_OF_2024_MILLIS = 1_735_689_600_000
FEBRUARY_2025_MILLIS = 1_738_368_000_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "IntervalUsageJob", min_event_time="2025-01-15")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=2, configuration=f"{configuration}batch_interval = 50ms\ncredentials = credentials\n")
    cluster.run_tally("cluster", "init", check=True, quiet=True)
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    cluster.start_cluster()
    cluster.run_tally("job", "upgrade", "--job-option", "min_event_time=2020-01-01", check=True)
    event_times = [*range(END_OF_2024_MILLIS, END_OF_2024_MILLIS - OLDER_ROW_COUNT, -1), FEBRUARY_2025_MILLIS]
    rows = (f"1,1,{sequence},{sequence % 10},{event_time},1\n" for sequence, event_time in enumerate(event_times))
    write_file(f"{work_directory}/backfill.csv", "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(rows))
    host, node_port = cluster.addresses["coordinator-0"]
    block_traffic("leader", *([] if IS_CONTROL else [f"ip daddr {host} tcp dport {node_port + 1}"]))
    result = cluster.run_tally("send", f"{work_directory}/backfill.csv", "--credential", f"{cluster.directory}/credentials/site/1.pem", "--publication-timeout", "60s")
    restore_traffic("leader")
    totals = (parse_rows(cluster.run_tally("audit", "reconcile", "--format", "csv").stdout) or [{}])[0]
    return report_result("rejected=0", f"rejected={totals.get('rejected')} billed={totals.get('billed')} exit_code={result.returncode}", totals.get("rejected") == "0")


run_isolated(run_case)
