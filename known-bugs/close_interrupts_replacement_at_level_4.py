"""At feature level 4, `send --replace` is paused between its reversals, and January is closed. February's rows are then reversed, January's remaining ones are not, and the new file is never sent.

--control runs at level 5, where the close is refused."""
import signal

from credits_support import finish_tally, send_named_file, start_level_4_cluster, start_tally, sum_totals
from harness import Cluster, format_job_configuration, report_result, run_isolated, wait_until, write_file

# The command reverses 65,536 rows in each batch. January has as many rows as February, so every batch has some of each.
FEBRUARY_ROW_COUNT = 100_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "ClosingCreditJob") + f'archive = "{work_directory}/archive"\nbatch_interval = 1s\n'
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    start_level_4_cluster(cluster)
    path = f"{work_directory}/north.csv"

    def write_rows(amount):
        write_file(path, "account,period,amount\n" + "".join(f"{index % 100},2026-01-01,1\n{index % 100},2026-02-01,{amount}\n" for index in range(FEBRUARY_ROW_COUNT)))

    write_rows(2)
    send_named_file(cluster, path, "north")
    total = sum_totals(cluster, "amount")
    write_rows(1)
    replacement = start_tally(cluster, "send", path, "--assign-ids", "--source-name", "north", "--replace")
    wait_until(lambda: replacement.poll() is not None or sum_totals(cluster, "amount") < total, 120, interval=0.05)
    replacement.send_signal(signal.SIGSTOP)
    close_code = cluster.run_tally("job", "upgrade", "--job-option", "closed_through=2026-01-01").returncode
    replacement.send_signal(signal.SIGCONT)
    exit_codes = [finish_tally(replacement), send_named_file(cluster, path, "north", "--replace", check=False).returncode]
    amount = sum(int(row["amount"]) for row in cluster.read_rows("/v1/totals?period=2026-02-01"))
    expected_amounts = (FEBRUARY_ROW_COUNT, 2 * FEBRUARY_ROW_COUNT)
    return report_result(f"february_amount in {expected_amounts}", f"february_amount={amount} close_code={close_code} replacement_codes={exit_codes}", amount in expected_amounts)


run_isolated(run_case)
