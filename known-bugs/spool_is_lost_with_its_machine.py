"""An agent continues from its spool's cursor. The spool's volume and the user's state directory are lost while it is stopped, so it bills its source again.

--control keeps the state directory."""
import os
import shutil

from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory)
    spool_directory = f"{work_directory}/volume/spool"
    client.connect_client(list_site_addresses(cluster), spool_directory=spool_directory)
    client.require_success("send_from_cursor", record_count=100)
    client.require_success("await_publication")
    client.require_success("close")
    shutil.rmtree(os.path.dirname(spool_directory))
    if not IS_CONTROL:
        shutil.rmtree(os.environ["XDG_STATE_HOME"])
    client.connect_client(list_site_addresses(cluster), spool_directory=spool_directory)
    expected_count = 110 if client.run_command("send_from_cursor", record_count=110) == "ok" else 100
    client.run_command("flush")
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed={expected_count}", f"billed={billed_count}", billed_count == expected_count)


run_isolated(run_case)
