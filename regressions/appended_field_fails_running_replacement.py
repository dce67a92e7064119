"""An upgrade appends input fields while `send --replace` reads the archive. The command must replace the file, or name the upgrade.
It must not blame a valid row of the file and advise --allow-rejects.

--control runs an upgrade that appends no field."""
import signal

from harness import IS_CONTROL, Cluster, format_job_configuration, report_result, run_isolated, write_file
from reversal_support import start_paused_lookup

ROW_COUNT = 60_000


def run_case(work_directory: str) -> bool:
    configuration = format_job_configuration(work_directory, "EvolvingJob", evolved="false") + f'archive = "{work_directory}/archive"\n'
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    arguments = ("send", path, "--assign-ids", "--source-name", "usage")
    write_file(path, "account,amount\n" + "".join(f"{index % 50},{index}\n" for index in range(ROW_COUNT)))
    cluster.run_tally(*arguments, check=True, quiet=True)
    cluster.require_outcomes(ROW_COUNT)
    write_file(path, "account,amount\n" + "".join(f"{index % 50},{index + 1}\n" for index in range(ROW_COUNT)))
    process = start_paused_lookup(cluster, f"{work_directory}/archive", *arguments, "--replace")
    cluster.run_tally("job", "upgrade", "--job-option", "min_event_time=2002-01-01" if IS_CONTROL else "evolved=true", check=True)
    process.send_signal(signal.SIGCONT)
    output = process.communicate(timeout=60)[0]
    return report_result("no advice of --allow-rejects", f"exit_code={process.returncode} {output[-300:]}", "--allow-rejects" not in output)


run_isolated(run_case)
