"""A file without ids has the unknown column `comment`. After an upgrade has appended `surcharge`, the file's billed row gets a value in that field.
`send` must refuse the edited file, but exits with 0 and ignores the value.

--control registers the file without an unknown column."""
from clients_support import send_text, start_small_cluster
from harness import IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated

OPTIONS = ("--assign-ids", "--source-name=north")


def run_case(work_directory: str) -> bool:
    cluster = start_small_cluster(work_directory, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    header, row = ("account,amount", "1,10") if IS_CONTROL else ("account,amount,note,comment", "1,10,a,b")
    require_condition(send_text(cluster, f"{header}\n{row}\n", *OPTIONS).returncode == 0, "the first send failed")
    cluster.require_outcomes(1)
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    exit_code = send_text(cluster, f"{header},surcharge\n{row},5\n", *OPTIONS).returncode
    charges = [int(total["charge"]) for total in cluster.read_rows("/v1/totals")]
    return report_result("exit_code=3", f"exit_code={exit_code} charges={charges}", exit_code == 3)


run_isolated(run_case)
