"""With every worker and two coordinators stopped, the dashboard says that workers keep accepting records.

--control stops no node."""
import os
import subprocess

from harness import Cluster, IS_CONTROL, report_result, require_condition, run_isolated, wait_until

CLAIM = "Workers keep accepting records"


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.kill_nodes(*cluster.get_names("worker"), "coordinator-1", "coordinator-2")
        require_condition(wait_until(lambda: not cluster.get_leader_status(), 60), "a leader remains")
    page = subprocess.run(["chromium", "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
                           *(["--no-sandbox"] if os.geteuid() == 0 else []), f"--user-data-dir={work_directory}/chromium", "--virtual-time-budget=900", "--dump-dom",
                           f"http://{cluster.addresses['coordinator-0'][0]}:7401/"], capture_output=True, text=True, check=True, timeout=120).stdout
    return report_result("no claim that input is accepted", f"has_claim={CLAIM in page}", CLAIM not in page)


run_isolated(run_case)
