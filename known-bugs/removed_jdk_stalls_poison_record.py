"""The workers' JDK is removed while they run, as in a package update. One poison record then stops billing.

--control keeps the JDK."""
import os
import shutil
import subprocess

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,session\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "SessionJob", restart_after="P1D"))
    java_home = f"{work_directory}/jdk"
    os.makedirs(java_home)
    subprocess.run(["mount", "--bind", os.path.realpath(shutil.which("java")).removesuffix("/bin/java"), java_home], check=True)
    os.environ["JAVA_HOME"] = java_home
    cluster.start_cluster()
    cluster.post_records(HEADER + "1,1,0,1\n")
    cluster.require_outcomes(1)
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", java_home], check=True)
    cluster.post_records(HEADER + "1,1,1,-1\n")
    is_rejected = cluster.wait_for_outcomes(2, 60)
    return report_result("rejected=1", f"{cluster.read_audit_totals()} alarms={cluster.list_alarm_codes()}", is_rejected)


run_isolated(run_case)
