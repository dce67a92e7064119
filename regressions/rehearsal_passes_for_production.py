"""A rehearsal on production's archive has production's default ports. Neither may take the other's input, and production must continue.

1. While production runs, a test file is sent with `-d rehearsal`. Production must not bill it.
2. Production is stopped, as the rehearsal's "Address already in use" advises, and the rehearsal is started. The daily file is sent with
   `-d production`. The rehearsal must not confirm it, and is then discarded.
Production must hold exactly the files whose `send -d production` succeeded. With --control, the rehearsal has another --base-port."""
from carrier_support import LocalCluster, RestoredCluster, SIZE_OPTIONS, read_total, write_usage_file
from harness import IS_CONTROL, report_result, require_condition, run_isolated


def run_case(work_directory):
    def send_file(cluster, amount):
        path = write_usage_file(f"{work_directory}/{amount}.csv", amount)
        return cluster.run_tally("send", path, "--assign-ids", "--source-name", f"file-{amount}", "--timeout", "8s").returncode == 0

    production = LocalCluster(work_directory, "production")
    production.start_cluster("--job", "period-totals", "--partitions", "6", "--archive", f"{work_directory}/archive", *SIZE_OPTIONS)
    expected = send_file(production, 1)
    production.run_tally("backup", check=True)
    rehearsal = RestoredCluster(work_directory, "rehearsal", "archive", ("--rehearse", *(("--base-port", "7500") if IS_CONTROL else ())))

    send_file(rehearsal, 20)
    production.stop_cluster()
    rehearsal.start_cluster()
    expected += 300 * send_file(production, 300)
    require_condition(send_file(rehearsal, 4000) and read_total(rehearsal) == 4001, "the rehearsal does not continue from the archived total")
    rehearsal.stop_cluster()
    production.start_cluster()
    require_condition(send_file(production, 50000), "production does not publish after the rehearsal")
    expected += 50000
    production.run_tally("audit", "reconcile")
    actual = read_total(production)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
