"""A record is credited once, through a repeated command, an upgrade that appends fields, a kill of all nodes and a restore from the archive."""
import json
import shutil

from harness import Cluster, format_job_configuration, report_result, run_isolated

OLD_HEADER = "site_id,stream_id,sequence,account,amount"
WIDE_ACCOUNT = 1 << 35


def reverse_record(cluster, sequence):
    """Returns the counts of the newly reversed and the previously reversed records."""
    result = json.loads(cluster.run_tally("records", "reverse", "1", "1", str(sequence), "--json", check=True).stdout)
    return result["reversed"], result["reversed_before"]


def restore_cluster(work_directory, archive_directory):
    restored = Cluster(f"{work_directory}/restored", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {name: ("127.0.0.1", port) for name, port in zip(restored.get_names(), (8000, 8002, 8004, 8007))}
    restored.run_tally("restore", "--archive", archive_directory, "--coordinators", "1", "--workers", "2", "--base-port", "8000", check=True)
    restored.start_cluster()
    return restored


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    configuration = f'archive = "{archive_directory}"\nbatch_interval = 200ms\n' + format_job_configuration(work_directory, "EvolvingJob")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    cluster.start_cluster()
    cluster.post_records(f"{OLD_HEADER}\n1,1,0,1,10\n1,1,1,1,20\n1,1,2,1,40\n")
    cluster.require_outcomes(3)
    counts = [reverse_record(cluster, 0)]
    cluster.run_tally("records", "export", check=True)
    cluster.run_tally("backup", check=True)
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    cluster.post_records(f"{OLD_HEADER},surcharge,note\n1,1,3,{WIDE_ACCOUNT},5,2,a\n1,1,4,{WIDE_ACCOUNT},100,3,b\n")
    cluster.require_outcomes(5)
    counts += [reverse_record(cluster, 1), reverse_record(cluster, 3)]
    cluster.kill_nodes(*cluster.get_names())

    cluster = restore_cluster(work_directory, archive_directory)
    cluster.require_outcomes(5)
    counts += [reverse_record(cluster, 0), reverse_record(cluster, 3)]
    cluster.run_tally("records", "export", check=True)
    output = cluster.run_tally("records", "get", str(WIDE_ACCOUNT), "--format", "jsonl", check=True).stdout
    records = [(row["sequence"], row["note"], row["charge"]) for row in map(json.loads, output.splitlines())]
    totals = {int(row["account"]): int(row["charge"]) for row in cluster.read_rows("/v1/totals")}
    expected = ([(1, 0), (1, 0), (1, 0), (0, 1), (0, 1)], {1: 40, WIDE_ACCOUNT: 103}, [(3, "a", 7), (4, "b", 103), (3, "a", -7)])
    actual = (counts, totals, records)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
