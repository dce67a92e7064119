"""`send --replace` corrects a named file by adding a missing last row. A plain send then appends a further row.

Step 6 of a restore repeats the latest `send --replace`, which must be refused because a row was appended since. It credits the appended row, and exits with 0.
--control makes the replacement change a row instead of adding one."""
from credits_support import create_file, send_named_file, start_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    send_named_file(cluster, create_file(work_directory, "original.csv", [2] if IS_CONTROL else [1]), "north")
    corrected_path = create_file(work_directory, "corrected.csv", [1, 10])
    send_named_file(cluster, corrected_path, "north", "--replace")
    send_named_file(cluster, create_file(work_directory, "grown.csv", [1, 10, 1000]), "north (replacement 1)" if IS_CONTROL else "north")
    repetition = send_named_file(cluster, corrected_path, "north", "--replace", check=False)
    amounts = [sum_totals(cluster)]
    if "--source-name='north (replacement 1)'" in repetition.stderr:
        send_named_file(cluster, corrected_path, "north (replacement 1)", "--replace")
    amounts.append(sum_totals(cluster))
    return report_result("uplink_bytes=[1011, 11], the second with the name that the refusal gives", f"uplink_bytes={amounts}", amounts == [1011, 11])


run_isolated(run_case)
