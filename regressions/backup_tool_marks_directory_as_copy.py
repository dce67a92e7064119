"""`tar --atime-preserve` reads the data directories of a running cluster, which changes the files' change times. Nothing is restored.
After a power loss, one worker stays down. The cluster must accept input and answer reads, as docs/guarantees.md promises.

--control runs tar without --atime-preserve. --hard-links runs `cp -al` instead of tar.
--restart-workers restarts two workers instead of the power loss, which must not raise input_possibly_lost."""
import os
import pathlib
import subprocess
import sys

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def get_probe_time(directory):
    return os.stat(f"{directory}/copy-probe").st_ctime_ns


def has_current_probe_time(directory):
    stored_time = pathlib.Path(f"{directory}/copy-probe-time").read_bytes()[-8:]
    return int.from_bytes(stored_time, "big") == get_probe_time(directory)


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    directories = [f"{cluster.directory}/data/{name}" for name in cluster.get_names("coordinator") + cluster.get_names("worker")]
    initial_times = {directory: get_probe_time(directory) for directory in directories}
    if "--hard-links" in sys.argv:
        subprocess.run(["cp", "-al", f"{cluster.directory}/data", f"{work_directory}/backup"])
    else:
        subprocess.run(["tar", *([] if IS_CONTROL else ["--atime-preserve"]), "-cf", f"{work_directory}/backup.tar", "-C", cluster.directory, "data"])
    require_condition(IS_CONTROL or all(get_probe_time(directory) != initial_times[directory] for directory in directories), "the backup did not update the change time of every copy-probe")
    # A node stores the new change time within about a second.
    wait_until(lambda: all(map(has_current_probe_time, directories)), 20)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    if "--restart-workers" in sys.argv:
        cluster.kill_nodes("worker-0", "worker-1")
        cluster.start_cluster()
        is_reported = wait_until(lambda: "input_possibly_lost" in cluster.list_alarm_codes(), 15)
        exit_code = cluster.run_tally("audit", "reconcile").returncode
        return report_result("no alarm", f"alarms={cluster.list_alarm_codes()} reconcile_exit_code={exit_code}", not is_reported)
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_nodes(*(name for name in cluster.get_names() if name != "worker-2"))
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(10, 20)))[0] == 200, 40)
    cluster.wait_for_outcomes(20, timeout=20 if is_accepted else 0)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result("is_accepted=True billed=20", f"is_accepted={is_accepted} billed={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == 20)


run_isolated(run_case)
