"""A local cluster runs as a user id without an entry in /etc/passwd, as in a container. Its nodes must create no directory named `?`.

--control runs it as the user nobody, who has an entry but no home directory."""
import os
import pathlib
import shutil
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated

USER_ID = 65534 if IS_CONTROL else 54321


def run_case(work_directory):
    os.chmod(work_directory, 0o755)
    shutil.copytree(subprocess.run(["bin/build"], capture_output=True, text=True, check=True).stdout.strip(), f"{work_directory}/product/lib")
    shutil.copytree("bin", f"{work_directory}/product/bin")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    subprocess.run(["chown", "-R", str(USER_ID), cluster.directory], check=True)
    os.chdir(work_directory)
    cluster.create_command = lambda *arguments: ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", "env", "-u", "HOME", "product/bin/tally",
                                                 *arguments, "--directory", cluster.directory]
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 5)))
    cluster.require_outcomes(5)
    paths = [str(path.relative_to(work_directory)) for path in pathlib.Path(work_directory).rglob("[?]")]
    return report_result("paths=[]", f"paths={paths}", not paths)


run_isolated(run_case)
