"""A gateway's spool has the frames of two sites. Site 1 sends only every second sequence, and reaches `max_site_openings_per_hour`.
Its held frames fill the spool's 8 MiB in flight, so the later records of site 2 wait for many minutes.

--control lets site 1 stay below the limit."""
from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, report_result, run_isolated, wait_until


def run_case(work_directory):
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory, configuration="settings { max_site_openings_per_hour = 1000 }\n")
    client.connect_client(list_site_addresses(cluster, "worker-0"), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_gaps", site_id=1, frame_count=500 if IS_CONTROL else 30000)
    client.require_success("send_with_ids", site_id=2)
    is_sent = wait_until(lambda: client.run_command("find_missing_ids", quiet=True, site_id=2, timeout_millis=10000) == "[]", 20)
    return report_result("the record of site_id=2 is published within 20 s", is_sent, is_sent)


run_isolated(run_case)
