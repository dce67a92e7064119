"""`tar --atime-preserve` reads the data directories of a stopped cluster, which updates the files' change times. Nothing is restored.
The cluster then starts without one worker, and must accept input.

--control runs tar without --atime-preserve."""
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    cluster.stop_cluster()
    subprocess.run(["tar", *([] if IS_CONTROL else ["--atime-preserve"]), "-cf", f"{work_directory}/backup.tar", "-C", cluster.directory, "data"])
    cluster.start_nodes(*(name for name in cluster.get_names() if name != "worker-2"))
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(10, 20)))[0] == 200, 30)
    return report_result("is_accepted=True", f"is_accepted={is_accepted}", is_accepted)


run_isolated(run_case)
