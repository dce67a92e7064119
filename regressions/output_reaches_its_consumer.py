"""`tally ledger export` waits for a consumer that pauses for longer than the server's write timeout, and a command fails if standard output is full.

--control omits the pause."""
import random
import subprocess
import time

from harness import Cluster, IS_CONTROL, report_result, run_isolated

KEY_COUNT = 1_000_000
PAUSE_SECONDS = 0 if IS_CONTROL else 45


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    generator = random.Random(1)
    with open(f"{work_directory}/usage.csv", "w") as file:
        file.write("site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes\n")
        file.writelines(f"1,1,{index},{999_700_000_000_000 + index * 7919},2026-03-10T10:00:00Z,{generator.getrandbits(30)},{generator.getrandbits(32)}\n"
                        for index in range(KEY_COUNT))
    cluster.run_tally("send", f"{work_directory}/usage.csv", check=True)
    cluster.require_outcomes(KEY_COUNT)
    with subprocess.Popen(cluster.create_command("ledger", "export"), stdout=subprocess.PIPE) as export:
        export.stdout.readline()
        time.sleep(PAUSE_SECONDS)
        row_count = sum(1 for _ in export.stdout)
    with open("/dev/full", "w") as full_device:
        status = subprocess.run(cluster.create_command("cluster", "status"), stdout=full_device, stderr=subprocess.PIPE, text=True)
    reports_full_output = status.returncode != 0 and "standard output" in status.stderr
    return report_result(f"row_count={KEY_COUNT} exit_code=0 reports_full_output=True",
                         f"row_count={row_count} exit_code={export.returncode} reports_full_output={reports_full_output}",
                         (row_count, export.returncode, reports_full_output) == (KEY_COUNT, 0, True))


run_isolated(run_case)
