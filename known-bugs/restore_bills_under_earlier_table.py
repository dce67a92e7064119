"""During an archive pause, `job load` gives a new subscriber cycle day 15, and its usage is billed. The cluster is restored,
and the rescued usage is sent before the load is repeated. It must be in the same period as before. `export-records` names the table, but nothing waits for its load.

--control loads the table before the pause."""
from harness import IS_CONTROL, USAGE_HEADER, Cluster, report_result, require_condition, run_isolated, wait_until, write_file
from leads_support import RestoredCluster, format_usage, start_cluster


def read_periods(cluster: Cluster) -> list[tuple[str, int]]:
    return [(row["billing_period"], row["uplink_bytes"]) for row in cluster.read_rows("/v1/totals") if int(row["subscriber_id"]) == 7]


def run_case(work_directory: str) -> bool:
    former = start_cluster(work_directory)
    table_path = f"{work_directory}/days.csv"
    write_file(table_path, "subscriber_id,cycle_day\n7,15\n")
    if IS_CONTROL:
        former.run_tally("job", "load", "cycle_days", table_path, check=True)
    former.post_records(format_usage([0], 1))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    if not IS_CONTROL:
        former.run_tally("job", "load", "cycle_days", table_path, check=True)
    former.post_records(f"{USAGE_HEADER}1,1,1,7,2026-01-10T09:00:00Z,500,0\n")
    former.require_outcomes(2)
    expected = read_periods(former)
    former.stop_cluster()
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive")
    export = former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", "--after-batch", str(restored.last_batch), check=True)
    require_condition(("loads the table cycle_days" in export.stdout + export.stderr) != IS_CONTROL, "export-records must name exactly the omitted load")
    restored.start_cluster()
    require_condition(wait_until(restored.read_audit_totals, 60), "the restored cluster answers no read")
    restored.run_tally("job", "status")
    restored.run_tally("cluster", "dismiss-loss", restored.loss_number, "--schema-only", check=True)
    restored.run_tally("send", f"{work_directory}/rescued/records.csv", check=True)
    restored.run_tally("cluster", "dismiss-loss", restored.loss_number, check=True)
    restored.run_tally("audit", "reconcile")
    restored.run_tally("job", "load", "cycle_days", table_path)
    actual = read_periods(restored)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
