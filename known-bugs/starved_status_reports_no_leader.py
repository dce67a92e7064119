"""`cluster status` gets no CPU for 3 s after it has connected to the coordinator, which answers at once. The command reports that there is no leader.

SIGSTOP imitates the wait for a CPU. The coordinator is paused only until the connection exists. --control pauses neither."""
import os
import re
import signal
import subprocess
import time

from clients_support import start_small_cluster
from harness import IS_CONTROL, log_step, read_file, report_result, require_condition, run_isolated, wait_until

# The coordinator's HTTP port 127.0.1.1:7401 and the state ESTABLISHED, as the columns rem_address and st of /proc/net/tcp and tcp6.
CONNECTION_SUFFIX = "0101007F:1CE9 01 "


def count_connections() -> int:
    return sum(read_file(path).count(CONNECTION_SUFFIX) for path in ("/proc/net/tcp", "/proc/net/tcp6") if os.path.exists(path))


def run_case(work_directory: str) -> bool:
    cluster = start_small_cluster(work_directory)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    initial_count = count_connections()
    if not IS_CONTROL:
        cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    command = subprocess.Popen(cluster.create_command("cluster", "status"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
    if not IS_CONTROL:
        wait_until(lambda: command.poll() is not None or count_connections() > initial_count, 120, interval=0.005)
        if command.poll() is not None:
            return report_result("leader=coordinator-0", "the command ended before its pause", True)
        os.killpg(command.pid, signal.SIGSTOP)
        cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
        time.sleep(3)
        os.killpg(command.pid, signal.SIGCONT)
    output = command.communicate(timeout=120)[0]
    log_step(output)
    leader_name = re.findall(r"Leader: +([\w-]+)", output)[0]
    return report_result("leader=coordinator-0", f"leader={leader_name}", leader_name == "coordinator-0")


run_isolated(run_case)
