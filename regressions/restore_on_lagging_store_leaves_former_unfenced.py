"""The store loses its last two manifests with their receipts, as after a failover to a lagging replica. The operator restores from it while the former cluster runs.

The restore must fence the former cluster, which must then refuse input. --control deletes no manifest."""
import glob
import os
import time

from archive_support import RestoredCluster
from credits_support import JANUARY_TIME, post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, USAGE_HEADER, report_result, run_isolated, wait_until


def run_case(work_directory):
    former = start_cluster(work_directory)
    post_usage(former, 0, 1)
    former.run_tally("backup", check=True)
    for sequence in (1, 2):
        post_usage(former, sequence, 10)
    for name in () if IS_CONTROL else ("manifests", "receipts"):
        for path in sorted(glob.glob(f"{work_directory}/archive/{name}/*/*"))[-2:]:
            os.remove(path)
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive", "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    wait_until(lambda: "archive_fenced" in former.list_alarm_codes(), 15)
    time.sleep(2)
    former.run_tally("archive", "status")
    # The list is also empty if the leader takes over a second to answer.
    alarm_codes = []
    wait_until(lambda: alarm_codes.extend(former.list_alarm_codes()) or alarm_codes, 10)
    status = former.send_request("worker-0", "/v1/records", f"{USAGE_HEADER}1,1,3,1,{JANUARY_TIME},1000,0\n", timeout=60)[0]
    # The alarm archive_unavailable advises this command.
    former.run_tally("archive", "pause")
    former.wait_for_outcomes(4, timeout=5)
    actual = {"is_fenced": "archive_fenced" in alarm_codes, "input_status": status, "publishes_after_pause": former.read_audit_totals().get("billed") == 4}
    print(f"alarm_codes={alarm_codes} restored_total={sum_totals(restored)}")
    expected = {"is_fenced": True, "input_status": 503, "publishes_after_pause": False}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
