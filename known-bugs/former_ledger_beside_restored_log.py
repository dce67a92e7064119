"""A paused ledger node is replaced at another address, and the coordinator is then restored to before that. The former node resumes, and serves old totals.

--control does not restore the coordinator."""
import shutil
import signal

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    former, current = (Cluster(f"{work_directory}/{name}", coordinator_count=1, worker_count=2) for name in ("former", "current"))
    other_names = current.get_names("coordinator") + current.get_names("worker")
    former.start_nodes("ledger-0")
    require_condition(wait_until(lambda: former.send_request("ledger-0", "/health")[0], 60), "ledger-0 does not start")
    shutil.copy(f"{former.directory}/admin.secret", current.directory)
    current.start_nodes(*other_names)
    current.post_records(format_records(create_records(0, 10)))
    current.require_outcomes(10)
    former.signal_nodes(signal.SIGSTOP, "ledger-0")
    current.kill_nodes(*other_names)
    current.copy_data(f"{work_directory}/backup", "coordinator-0")
    current.addresses["ledger-0"] = "127.0.2.9", 7400
    current.write_configuration()
    current.start_cluster()
    current.post_records(format_records(create_records(10, 20)))
    current.require_outcomes(20)
    current.kill_nodes(*other_names)
    if not IS_CONTROL:
        current.restore_data(f"{work_directory}/backup", "coordinator-0")
        current.addresses = former.addresses
        current.write_configuration()
    former.signal_nodes(signal.SIGCONT, "ledger-0")
    current.start_nodes("coordinator-0")
    is_stale = wait_until(lambda: former.read_audit_totals().get("billed") == 10, 20, interval=0.05)
    return report_result("no read shows billed=10 after billed=20", f"is_stale={is_stale}", not is_stale)


run_isolated(run_case)
