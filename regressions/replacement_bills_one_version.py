"""After a successful `send --replace`, exactly one version of the file is billed, whatever was reversed or replaced before."""
from harness import Cluster, report_result, run_isolated, write_file


def run_case(work_directory):
    configuration = f'job = "period-totals"\narchive = "{work_directory}/archive"\nbatch_interval = 100ms\n'
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    cluster.start_cluster()
    expected, actual = [], []

    def create_file(*amounts):
        path = f"{work_directory}/{'-'.join(map(str, amounts))}.csv"
        write_file(path, "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + "".join(f"1,2026-01-10T09:00:00Z,{amount},0\n" for amount in amounts))
        return path

    def check_command(expected_exit_code, expected_total, *arguments):
        expected.append((expected_exit_code, expected_total))
        actual.append((cluster.run_tally(*arguments).returncode, sum(int(row["uplink_bytes"]) for row in cluster.read_rows("/v1/totals"))))

    def check_send(expected_exit_code, expected_total, amounts, source_name, *options):
        check_command(expected_exit_code, expected_total, "send", create_file(*amounts), "--assign-ids", "--source-name", source_name, *options)

    def check_reversal(expected_exit_code, expected_total, amounts, source_name):
        check_command(expected_exit_code, expected_total, "records", "reverse", "--file", create_file(*amounts), "--source-name", source_name)

    check_send(0, 3, (1, 2), "north")
    check_send(3, 3, (10, 20), "north (replacement 1)")
    check_reversal(0, 2, (1,), "north")
    check_send(3, 2, (1, 2), "north", "--replace")
    check_reversal(0, 0, (1, 2), "north")
    check_send(0, 3, (1, 2), "north", "--replace")
    check_send(3, 3, (1, 2, 4), "north")
    check_reversal(3, 3, (1, 2), "north")
    check_send(0, 30, (10, 20), "north (replacement 1)", "--replace")
    check_send(0, 130, (100,), "south")
    check_send(3, 130, (100,), "north", "--replace")
    check_send(0, 200, (100,), "north", "--replace", "--billed-rows=0")
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
