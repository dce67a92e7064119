"""An upgrade appends input fields while `records reverse` reads the archive. The command must repeat its request with the new version's columns.

SIGSTOP stands for a long replay. --control runs an upgrade that appends no field."""
import signal

from credits_support import finish_tally
from harness import IS_CONTROL, Cluster, format_job_configuration, report_result, run_isolated
from reversal_support import start_paused_lookup


def run_case(work_directory: str) -> bool:
    configuration = format_job_configuration(work_directory, "EvolvingJob", evolved="false") + f'archive = "{work_directory}/archive"\n'
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    cluster.start_cluster()
    cluster.post_records("site_id,stream_id,sequence,account,amount\n1,1,0,1,500\n1,1,1,1,1\n")
    cluster.require_outcomes(2)
    process = start_paused_lookup(cluster, f"{work_directory}/archive", "records", "reverse", "1", "1", "0")
    cluster.run_tally("job", "upgrade", "--job-option", "min_event_time=2002-01-01" if IS_CONTROL else "evolved=true", check=True)
    process.send_signal(signal.SIGCONT)
    expected, actual = "exit_code=0 charge=1", f"exit_code={finish_tally(process)} charge={cluster.require_rows('/v1/totals')[0]['charge']}"
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
