"""A client that has stopped for a schema mismatch goes on completing sends into its spool. No client and no command can then get those records out.

The job has appended `surcharge` and `note`, and the client declares only `note`. With the corrected schema, `connect` refuses the spool, and `tally spool export` writes nothing.
The worker is paused until the spool has a record, so the client cannot learn of the mismatch before.
--control declares both fields from the start."""
import os
import signal
import subprocess

from harness import Cluster, IS_CONTROL, compile_source, format_job_configuration, log_step, read_file, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.start_cluster()
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    class_path = ":".join(compile_source(work_directory, "FieldListSender"))
    spool_directory, export_path = f"{work_directory}/spool", f"{work_directory}/export.jsonl"
    host, port = cluster.addresses["worker-0"]

    def run_sender(record_count, *field_names):
        if record_count:
            cluster.signal_nodes(signal.SIGSTOP, "worker-0")
        arguments = [host, str(port + 2), spool_directory, str(record_count), *field_names]
        sender = subprocess.Popen(["java", "-Xmx128m", "-XX:-UsePerfData", "-cp", class_path, "com.example.FieldListSender", *arguments], stdout=subprocess.PIPE, text=True)
        first_line = sender.stdout.readline() if record_count else ""
        cluster.signal_nodes(signal.SIGCONT, "worker-0")
        output = first_line + sender.stdout.read()
        require_condition(sender.wait() == 0, f"the sender failed with fields={field_names}")
        log_step(f"fields={field_names} completed_count={output.split()[-1]}")
        return int(output.split()[-1])

    completed_count = run_sender(50, *(("surcharge", "note") if IS_CONTROL else ("note",)))
    require_condition(completed_count > 0, "no record was spooled")
    run_sender(0, "surcharge", "note")
    for arguments in (("status", spool_directory), ("export", spool_directory, "--unsent", "--output", export_path)):
        log_step(subprocess.run(["bin/tally", "spool", *arguments], capture_output=True, text=True).stdout.strip())
    exported_count = len(read_file(export_path).splitlines()) if os.path.exists(export_path) else 0
    cluster.wait_for_outcomes(completed_count, 5)
    billed_count = cluster.read_audit_totals().get("billed", 0)
    return report_result(f"billed + exported = {completed_count}", f"billed={billed_count} exported={exported_count}", billed_count + exported_count >= completed_count)


run_isolated(run_case)
