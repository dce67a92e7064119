"""A restore would lose a reject of an archive pause with its dismissal, and could bill its resend. So until the archive has the reject, its dismissal must be refused
and its export must keep its id. An earlier reject stays correctable and can be dismissed, and --allow-unarchived overrides both."""
from clients_support import read_current_totals
from harness import Cluster, create_records, format_records, report_result, require_condition, run_isolated, wait_until

SITE_IDS = (2, 3, 4)


def post_reject(cluster, site_id):
    cluster.post_records(format_records([(site_id, 1, 0, 2000, 1_769_342_400, 10, 100)]), timeout=120)
    require_condition(wait_until(lambda: cluster.read_rows(f"/v1/rejects?site_id={site_id}"), 120), f"the record of site_id={site_id} was not rejected")


def list_correctable_sites(cluster, query=""):
    return sorted(int(row["site_id"]) for row in cluster.read_rows(f"/v1/rejects{query}") if row["stream_id"] != row["rejected_stream_id"])


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'archive = "{work_directory}/archive"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1)), timeout=120)
    post_reject(cluster, 2)
    post_reject(cluster, 5)
    cluster.run_tally("backup", check=True)
    cluster.run_tally("archive", "pause", check=True)
    for site_id in SITE_IDS[1:]:
        post_reject(cluster, site_id)
    earlier_dismissal = cluster.run_tally("ledger", "dismiss", "--site", "5")
    refusal = cluster.run_tally("ledger", "dismiss", "--site", "3")
    actual = {"is_refused": refusal.returncode == 1 and "a restore would lose" in refusal.stderr, "paused": list_correctable_sites(cluster),
              "earlier_exit_code": earlier_dismissal.returncode,
              "has_note": "2 of them are in batches that a restore would lose" in cluster.run_tally("ledger", "rejects").stderr}
    if actual["is_refused"]:
        actual["overridden"] = list_correctable_sites(cluster, "?allow_unarchived=1")
        cluster.run_tally("ledger", "dismiss", "--site", "4", "--allow-unarchived", check=True)
        cluster.run_tally("archive", "resume", check=True)
        cluster.run_tally("backup", check=True)
        actual["resumed"] = list_correctable_sites(cluster)
        cluster.run_tally("ledger", "dismiss", "--site", "3", check=True)
        actual["dismissed"] = list_correctable_sites(cluster)
        actual["billed"] = read_current_totals(cluster)["billed"]
    expected = {"is_refused": True, "paused": [2], "earlier_exit_code": 0, "has_note": True, "overridden": [2, 3, 4], "resumed": [2, 3], "dismissed": [2], "billed": 1}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
