"""Cumulative counters arrive out of order and cross a month's end while a worker is killed. Subscribers and accounts must be billed
alike and alerted once, also after a period close, a corrected reject, the eviction of sessions and a restore.

--control kills no worker."""
import collections
import csv
import io
import shutil

from harness import Cluster, IS_CONTROL, read_file, report_result, require_condition, run_isolated, write_file

SUBSCRIBER_IDS = range(1000, 1200)
HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes,session_id,session_start_date\n"


def post_updates(cluster, stream_id, event_time, counter_bytes, names=None):
    cluster.post_records(HEADER + "".join(f"1,{stream_id},{index},{subscriber_id},{event_time},{counter_bytes},0,a,2025-12-30\n"
                                          for index, subscriber_id in enumerate(SUBSCRIBER_IDS)), names=names)
    cluster.require_outcomes(stream_id * len(SUBSCRIBER_IDS))


def export_rows(cluster, *options):
    return list(csv.DictReader(io.StringIO(cluster.run_tally("ledger", "export", *options, check=True, quiet=True).stdout)))


def sum_uplink_bytes(rows):
    """Returns the bytes per subscriber by month, and by whether they are adjustments."""
    sums = collections.Counter()
    for row in rows:
        sums[row["billing_period"], row["adjustment_batch"] != "0"] += int(row["uplink_bytes"])
    return {key: total / len(SUBSCRIBER_IDS) for key, total in sums.items()}


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration='job = "session-totals"\nbatch_interval = 200ms')
    cluster.start_cluster()
    cluster.run_tally("archive", "enable", f"{work_directory}/archive", check=True)
    tables = {"accounts": "subscriber_id,account_id\n1000,family\n1001,family\n", "allowances": "account_id,allowance_bytes\nfamily,5000\n"}
    for name, content in tables.items():
        write_file(f"{work_directory}/{name}.csv", content)
        cluster.run_tally("job", "load", name, f"{work_directory}/{name}.csv", check=True)
    post_updates(cluster, 1, "2025-12-31T12:00:00Z", 3000)
    if not IS_CONTROL:
        cluster.kill_nodes("worker-0")
    post_updates(cluster, 2, "2026-01-01T00:00:00Z", 3500, ["worker-1"])
    post_updates(cluster, 3, "2025-12-30T12:00:00Z", 1000, ["worker-1"])
    cluster.start_nodes("worker-0")
    cluster.run_tally("period", "close", "2025-12-01", check=True)
    post_updates(cluster, 4, "2025-12-31T23:59:59Z", 3200)

    cluster.post_records(HEADER + "1,9,0,1000,2026-01-02T00:00:00Z,3700,0,a,2035-12-30\n")
    cluster.require_outcomes(4 * len(SUBSCRIBER_IDS) + 1)
    rejects_path = f"{work_directory}/rejects.csv"
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    write_file(rejects_path, read_file(rejects_path).replace("2035-12-30", "2025-12-30"))
    cluster.run_tally("send", rejects_path, check=True)
    cluster.require_outcomes(4 * len(SUBSCRIBER_IDS) + 2)

    bound = ("job", "upgrade", "--job-option", "sessions_closed_through=2025-12-30")
    require_condition("needs require_session_start_date=true" in cluster.run_tally(*bound).stderr, "the bound alone was not refused")
    cluster.run_tally(*bound, "--job-option", "require_session_start_date=true", check=True)
    cluster.run_tally("backup", check=True)
    cluster.kill_nodes(*cluster.get_names())

    restored = Cluster(f"{work_directory}/restored", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {name: ("127.0.0.1", port) for name, port in zip(restored.get_names(), (8000, 8002, 8004, 8007))}
    restored.run_tally("restore", "--archive", f"{work_directory}/archive", "--coordinators", "1", "--workers", "2", "--base-port", "8000", check=True)
    restored.start_cluster()
    post_updates(restored, 5, "2026-01-03T00:00:00Z", 9000)
    sums = {("2025-12-01", False): 3000, ("2025-12-01", True): 200, ("2026-01-01", False): 301}
    expected = {"subscribers": sums, "accounts": sums, "alerts": [("family", "80"), ("family", "100")], "closed_count": len(SUBSCRIBER_IDS)}
    actual = {"subscribers": sum_uplink_bytes(export_rows(restored)),
              "accounts": sum_uplink_bytes(export_rows(restored, "--output-name", "accounts")),
              "alerts": [(row["account_id"], row["threshold_percent"]) for row in export_rows(restored, "--output-name", "alerts")],
              "closed_count": restored.count_reject_reasons().get("key_finalized")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
