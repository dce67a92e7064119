"""A restore that is rehearsed on a copy of the archive has production's cluster id and default ports, so each takes the other's input.

1. While production runs, a test file is sent with `-d rehearsal`. Production bills it.
2. Production is stopped, as the rehearsal's "Address already in use" advises, and the rehearsal is started. The daily file is sent with
   `-d production`. The rehearsal confirms its publication, and is then discarded.
Production must hold exactly the files whose `send -d production` succeeded. With --control, the rehearsal has another --base-port."""
import shutil

from carrier_support import LocalCluster, RestoredCluster, SIZE_OPTIONS, read_total, write_usage_file
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    def send_file(cluster, amount):
        path = write_usage_file(f"{work_directory}/{amount}.csv", amount)
        return cluster.run_tally("send", path, "--assign-ids", "--source-name", f"file-{amount}", "--timeout", "8s").returncode == 0

    production = LocalCluster(work_directory, "production")
    production.start_cluster("--job", "period-totals", "--partitions", "6", "--archive", f"{work_directory}/archive", *SIZE_OPTIONS)
    expected = send_file(production, 1)
    production.run_tally("backup", check=True)
    shutil.copytree(f"{work_directory}/archive", f"{work_directory}/archive-copy")
    rehearsal = RestoredCluster(work_directory, "rehearsal", "archive-copy", ("--base-port", "7500") if IS_CONTROL else ())

    send_file(rehearsal, 20)
    production.stop_cluster()
    rehearsal.start_cluster()
    expected += 300 * send_file(production, 300)
    rehearsal.stop_cluster()
    production.start_cluster()
    production.run_tally("audit", "reconcile")
    actual = read_total(production)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
