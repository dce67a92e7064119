"""One worker is dead and another has restarted, so the leader cannot call an absent id missing. Billing continues.
A repeated `tally send` of a file that was registered with `--billed-rows` asks for such an id, and exits. Its worker still waits for that answer,
and from then on answers no publication query of any site, not even for published records.

--control does not repeat the send."""
import struct

from clients_support import SiteConnection, UNNUMBERED_HEADER, format_unnumbered_rows, list_site_addresses, send_text, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated

PUBLICATION_QUERY = 10
RUNNING_NAMES = ("worker-0", "worker-1")


def is_query_answered(address):
    try:
        return SiteConnection(address, timeout=40).send_request(struct.pack("<BQI4Q", PUBLICATION_QUERY, 1, 1, 1, 1, 0, 10))[1].endswith(bytes(4))
    except TimeoutError:
        return False


def run_case(work_directory):
    cluster = start_small_cluster(work_directory, worker_count=3)
    content = UNNUMBERED_HEADER + format_unnumbered_rows(0, 20)
    require_condition(send_text(cluster, content, "--assign-ids", "--billed-rows=10").returncode == 0, "the first send failed")
    cluster.kill_nodes("worker-2", "worker-1")
    cluster.start_nodes("worker-1")
    cluster.post_records(format_records(create_records(0, 10)), names=RUNNING_NAMES)
    cluster.require_outcomes(20)
    addresses = list_site_addresses(cluster, *RUNNING_NAMES)
    require_condition(all(map(is_query_answered, addresses)), "a query for published records is not answered before the trigger")
    if not IS_CONTROL:
        send_text(cluster, content, "--assign-ids")
    cluster.post_records(format_records(create_records(10, 20)), names=RUNNING_NAMES)
    cluster.require_outcomes(30)
    log_step(f"billing continues; alarms={cluster.list_alarm_codes()}")
    actual = {name: is_query_answered(address) for name, address in zip(RUNNING_NAMES, addresses)}
    return report_result("both workers answer within 40 s", actual, all(actual.values()))


run_isolated(run_case)
