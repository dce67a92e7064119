"""`send --replace` refuses an earlier file that had records with their own ids, and a new file that is an edited copy of another name's.

The advice of each refusal then bills every record once."""
import json

from credits_support import JANUARY_TIME, create_file, send_named_file, start_cluster, sum_totals
from harness import report_result, run_isolated, write_file


def format_record(amount, sequence=None):
    record_id = {} if sequence is None else {"site_id": 17, "stream_id": 1, "sequence": sequence}
    return json.dumps(record_id | {"subscriber_id": "1", "event_time": JANUARY_TIME, "uplink_bytes": amount, "downlink_bytes": 0}) + "\n"


def run_case(work_directory):
    cluster, outcomes = start_cluster(work_directory), []

    def send_file(path, name, *options):
        outcomes.append((send_named_file(cluster, path, name, *options, check=False).returncode, sum_totals(cluster)))

    mixed_path, corrected_path = f"{work_directory}/mixed.jsonl", f"{work_directory}/corrected.jsonl"
    write_file(corrected_path, format_record(100_000) + format_record(1))
    # The second version gains only a record with an id, so its registered rows stay the same.
    for content in (format_record(100_000), format_record(100_000) + format_record(200_000, 0)):
        write_file(mixed_path, content)
        send_named_file(cluster, mixed_path, "mixed")
    send_file(corrected_path, "mixed", "--replace")
    cluster.run_tally("records", "reverse", "--file", mixed_path, "--source-name", "mixed", check=True)
    send_file(corrected_path, "corrected", "--billed-rows=0")

    for name, amounts in (("north", range(10, 20)), ("south", range(100, 110))):
        send_named_file(cluster, create_file(work_directory, f"{name}.csv", amounts), name)
    edited_path = create_file(work_directory, "edited.csv", [0, *range(101, 110)])
    send_file(edited_path, "north", "--replace")
    send_file(edited_path, "south", "--replace")
    send_file(edited_path, "north", "--replace", "--billed-rows=0")
    expected = [(3, 300_000), (0, 100_001), (3, 100_001 + 145 + 1045), (0, 100_001 + 145 + 945), (0, 100_001 + 945 + 945)]
    return report_result(f"(exit_code, uplink_bytes)={expected}", outcomes, outcomes == expected)


run_isolated(run_case)
