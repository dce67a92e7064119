"""A site's client declares the appended field `surcharge` before the job has it, so it stops with records in its spool. The operator follows docs/client.md:
`tally spool export --unsent`, send that file, delete the spool. The field must be billed once the job is upgraded, or the send must be refused.

--control upgrades the job before the send."""
import signal
import subprocess

from harness import Cluster, IS_CONTROL, compile_source, format_job_configuration, log_step, read_file, report_result, require_condition, run_isolated, write_file

SENDER_NAME = "FieldListSender"


def compile_sender(work_directory: str) -> str:
    """Compiles FieldListSender with surcharge=5 in each record, and returns the class path."""
    class_path = compile_source(work_directory, SENDER_NAME)[1]
    write_file(f"{work_directory}/{SENDER_NAME}.java", read_file(f"regressions/{SENDER_NAME}.java").replace('"note", "roaming"', '"surcharge", 5, "note", "roaming"'))
    subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", f"{work_directory}/sender", f"{work_directory}/{SENDER_NAME}.java"], check=True)
    return f"{work_directory}/sender:{class_path}"


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.start_cluster()
    spool_directory, export_path = f"{work_directory}/spool", f"{work_directory}/export.jsonl"
    host, port = cluster.addresses["worker-0"]
    class_path = compile_sender(work_directory)
    cluster.signal_nodes(signal.SIGSTOP, "worker-0")
    sender = subprocess.Popen(["java", "-Xmx128m", "-XX:-UsePerfData", "-cp", class_path, f"com.example.{SENDER_NAME}", host, str(port + 2), spool_directory, "10", "surcharge", "note"],
                              stdout=subprocess.PIPE, text=True)
    for _ in range(10):
        require_condition(sender.stdout.readline().strip() == "stored", "a record was not spooled")
    cluster.signal_nodes(signal.SIGCONT, "worker-0")
    sender.communicate()
    log_step(f"after the client: {cluster.read_rows('/v1/totals')}")
    subprocess.run(["bin/tally", "spool", "export", spool_directory, "--unsent", "--output", export_path], check=True)
    log_step(read_file(export_path).splitlines()[:1])
    if not IS_CONTROL:
        cluster.run_tally("send", export_path)
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    cluster.run_tally("send", export_path)
    cluster.require_outcomes(10)
    expected, actual = [{"account": 1, "charge": 150}], cluster.require_rows("/v1/totals")
    return report_result(expected, f"{actual} rejects={cluster.count_reject_reasons()} alarms={cluster.list_alarm_codes()}", actual == expected)


run_isolated(run_case)
