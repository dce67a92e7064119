"""After an upgrade has appended `surcharge`, a file names that column `surcharge_cents`. It is accepted, and billed without the value.

--control uses the field's name."""
from clients_support import send_text, start_small_cluster
from harness import IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated

HEADER = f"site_id,stream_id,sequence,account,amount,note,{'surcharge' if IS_CONTROL else 'surcharge_cents'}\n"


def run_case(work_directory: str) -> bool:
    cluster = start_small_cluster(work_directory, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    exit_code = send_text(cluster, HEADER + "1,1,0,1,10,a,5\n").returncode
    require_condition(exit_code in (0, 3), f"send ended with exit_code={exit_code}")
    cluster.require_outcomes(1 if exit_code == 0 else 0)
    charges = [int(row["charge"]) for row in cluster.read_rows("/v1/totals")]
    return report_result("the record is refused, rejected or charged 15", f"exit_code={exit_code} charges={charges}", set(charges) <= {15})


run_isolated(run_case)
