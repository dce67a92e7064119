"""A restore loses the batches of an archive's pause, and the restored cluster runs at the former addresses. export-records must export the former
directory's records and refuse the running one's, and the invoice export must refuse the position of a lost batch."""
from harness import Cluster, format_records, report_result, run_isolated

EVENT_TIME_MILLIS = 1767600000000
LAYOUT_OPTIONS = ("--coordinators", "1", "--workers", "2", "--base-port", "8000")


def create_cluster(directory):
    """Returns a cluster whose directory is empty, with the addresses that LAYOUT_OPTIONS gives it."""
    cluster = Cluster(directory, worker_count=2, coordinator_count=1)
    cluster.directory += "/local"
    cluster.addresses = {name: ("127.0.0.1", port) for name, port in zip(cluster.get_names(), (8000, 8002, 8004, 8007))}
    return cluster


def bill_record(cluster, sequence, record_count):
    cluster.post_records(format_records([(1, 1, sequence, 1000, EVENT_TIME_MILLIS, 1, 1)]))
    cluster.require_outcomes(record_count)


def export_invoice(cluster, position):
    return cluster.run_tally("ledger", "export", "--adjustments-after-batch", position)


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    former, restored = create_cluster(f"{work_directory}/former"), create_cluster(f"{work_directory}/restored")
    former.run_tally("cluster", "start", "--job", "period-totals", "--partitions", "4", "--archive", archive_directory, *LAYOUT_OPTIONS, check=True)
    bill_record(former, 0, 1)
    former.run_tally("backup", check=True)
    kept_position = export_invoice(former, "0").stderr.split()[-1]
    former.run_tally("archive", "pause", check=True)
    bill_record(former, 1, 2)
    lost_position = export_invoice(former, "0").stderr.split()[-1]
    former.kill_nodes(*former.get_names())

    restored.run_tally("restore", "--archive", archive_directory, *LAYOUT_OPTIONS, check=True)
    restored.start_cluster()
    bill_record(restored, 2, 2)
    bill_record(restored, 3, 3)
    export_options = ("cluster", "export-records", "--after-batch", kept_position.split("-")[0], "--output")
    former.run_tally(*export_options, f"{work_directory}/rescued", check=True)
    with open(f"{work_directory}/rescued/records.csv") as records:
        sequences = [line.split(",")[2] for line in records][1:]
    actual = {"rescued": sequences == ["1"],
              "running": "the cluster is running" in restored.run_tally(*export_options, f"{work_directory}/refused").stderr,
              "kept": export_invoice(restored, kept_position).returncode == 0,
              "lost": "a restore lost" in export_invoice(restored, lost_position).stderr}
    return report_result(dict.fromkeys(actual, True), actual, all(actual.values()))


run_isolated(run_case)
