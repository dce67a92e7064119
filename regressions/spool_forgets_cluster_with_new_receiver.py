"""A spool's receivers gain an address that its cluster never announced. The spool forgets its cluster_id, and sends its stored records to another cluster at its former address.

--control keeps the receivers."""
import shutil

from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, read_file, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    receivers, spool_directory = list_site_addresses(cluster), f"{work_directory}/spool"
    client = JavaClient(work_directory)
    client.connect_client(receivers, spool_directory=spool_directory)
    client.require_success("send_numbered", record_count=10)
    client.require_success("await_publication")
    cluster.stop_cluster()
    client.require_success("send_numbered", record_count=100)
    client.require_success("close")
    shutil.move(f"{cluster.directory}/data", f"{work_directory}/first-data")
    write_file(f"{cluster.directory}/cluster.conf", read_file(f"{cluster.directory}/cluster.conf").replace('"known"', '"staging"'))
    cluster.start_cluster()
    client.connect_client(receivers + ([] if IS_CONTROL else ["127.0.3.9:7402"]), spool_directory=spool_directory)
    client.run_command("await_publication", timeout_millis=15000)
    client.run_command("get_status")
    cluster.wait_for_outcomes(100, 10)
    billed_count = cluster.read_audit_totals().get("billed", 0)
    return report_result("cluster_id=staging has billed=0", f"billed={billed_count}", billed_count == 0)


run_isolated(run_case)
