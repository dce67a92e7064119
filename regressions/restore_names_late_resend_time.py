"""The coordinator starts with a clock that is an hour ahead of the workers' and the sites'. All nodes are then lost with acknowledged,
unarchived records. After the restore, input_possibly_lost names a time that is an hour after those records, so a sender that resends from it omits them.

--control starts the coordinator with the right time."""
import datetime
import re
import shutil
import time

from harness import Cluster, IS_CONTROL, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import FakeClock, create_small_cluster, get_time_millis, sum_totals


def find_resend_millis(cluster):
    match = re.search(r"acknowledged after (\S+Z)", str(cluster.get_leader_status().get("alarm_details")))
    return match and datetime.datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp() * 1000


def run_case(work_directory):
    former = create_small_cluster(work_directory)
    FakeClock(work_directory, "coordinator", 0 if IS_CONTROL else 3600).start_nodes(former, "coordinator-0")
    former.start_cluster()
    former.run_tally("cluster", "finalize-upgrade", check=True)
    former.run_tally("archive", "enable", f"{work_directory}/archive", check=True, quiet=True)
    former.post_records(format_records([(1, 1, 0, 1000, get_time_millis(), 10, 100)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True, quiet=True)
    require_condition(IS_CONTROL or wait_until(lambda: "worker_clocks_differ" in former.list_alarm_codes(), 20), "no alarm worker_clocks_differ within timeout=20 s")
    former.kill_nodes("coordinator-0")
    time.sleep(1)
    lost_body = format_records([(1, 1, sequence, 1000, get_time_millis(), 10, 100) for sequence in range(1, 11)])
    former.post_records(lost_body)
    acknowledged_millis = get_time_millis()
    former.kill_nodes("ledger-0", *former.get_names("worker"))

    restored = Cluster(f"{work_directory}/restored", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {name: ("127.0.0.1", port) for name, port in zip(restored.get_names(), (8000, 8002, 8004, 8007))}
    restored.run_tally("restore", "--archive", f"{work_directory}/archive", "--coordinators", "1", "--workers", "2", "--base-port", "8000", check=True, quiet=True)
    restored.start_cluster()
    restored.require_outcomes(1)
    require_condition(wait_until(lambda: find_resend_millis(restored), 30), "input_possibly_lost names no time within timeout=30 s")
    resend_millis = find_resend_millis(restored)
    log_step(f"the alarm's time is {(resend_millis - acknowledged_millis) / 1000:+.0f} s from the acknowledgement of the lost records")
    if resend_millis <= acknowledged_millis:
        restored.post_records(lost_body)
        restored.require_outcomes(11)
    billed_count = sum_totals(restored, "record_count")
    return report_result("billed=11 after resending from the alarm's time", f"billed={billed_count}", billed_count == 11)


run_isolated(run_case)
