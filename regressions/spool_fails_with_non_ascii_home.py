"""A service runs in the POSIX locale, and the path of its user's home directory has a non-ASCII character. It opens a spool under an ASCII path, and uses no cursor.

`connect` must succeed. --control uses an ASCII home directory."""
import os

from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    home_directory = f"{work_directory}/{'jose' if IS_CONTROL else 'josé'}"
    os.mkdir(home_directory)
    del os.environ["XDG_STATE_HOME"]
    os.environ.update(LC_ALL="C", JDK_JAVA_OPTIONS=f"-Duser.home={home_directory}")
    client = JavaClient(work_directory)
    del os.environ["JDK_JAVA_OPTIONS"]
    outcome = client.run_command("connect", receivers=",".join(list_site_addresses(cluster)), spool_directory=f"{work_directory}/spool")
    if outcome == "ok":
        client.require_success("send_numbered", record_count=10)
        client.require_success("flush")
    actual = (outcome, read_current_totals(cluster)["billed"])
    return report_result(("ok", 10), actual, actual == ("ok", 10))


run_isolated(run_case)
