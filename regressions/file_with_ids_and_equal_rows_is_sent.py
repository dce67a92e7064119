"""Small files without ids are registered, whose rows equal some records of a file with ids. One equal row must not get that file refused,
and neither may several once all of its ids are accepted. A small copy of a registered row under a new id is still refused."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import USAGE_HEADER, report_result, require_condition, run_isolated


def format_identified_rows(stream_id, start, end):
    return USAGE_HEADER + "".join(f"1,{stream_id},{sequence},{row}\n" for sequence, row in enumerate(format_unnumbered_rows(start, end).splitlines()))


def register_rows(cluster, start, end):
    require_condition(send_text(cluster, UNNUMBERED_HEADER + format_unnumbered_rows(start, end), "--assign-ids").returncode == 0, f"the rows from start={start} were refused")


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    register_rows(cluster, 500, 501)
    actual = {"first_exit_code": send_text(cluster, format_identified_rows(1, 0, 1000)).returncode}
    register_rows(cluster, 600, 603)
    actual["resend_exit_code"] = send_text(cluster, format_identified_rows(1, 0, 1000)).returncode
    actual["is_copy_refused"] = "would bill them again" in send_text(cluster, format_identified_rows(2, 500, 501)).stderr
    actual["billed"] = read_current_totals(cluster)["billed"]
    expected = {"first_exit_code": 0, "resend_exit_code": 0, "is_copy_refused": True, "billed": 1004}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
