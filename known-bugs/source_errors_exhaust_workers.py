"""A backlog of source errors with distinct reasons exhausts a worker's heap.

--control sends only one valid record."""
import glob
import signal
import subprocess

from harness import IS_CONTROL, Cluster, compile_source, create_records, format_records, read_file, report_result, run_isolated, wait_until


def run_case(work_directory):
    class_path = ":".join(compile_source(work_directory, "SourceErrorSender"))
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()

    def is_exhausted():
        return any("OutOfMemoryError" in read_file(path) for path in glob.glob(f"{cluster.directory}/logs/worker-*"))

    cluster.post_records(format_records(create_records(0, 1, site_id=2)))
    cluster.require_outcomes(1)
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    if not IS_CONTROL:
        sender = subprocess.Popen(["java", "-Xmx512m", "-cp", class_path, "com.example.SourceErrorSender"])
        wait_until(lambda: sender.poll() is not None, 25)
    cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
    exhausted = wait_until(is_exhausted, 25)
    return report_result("exhausted=False", f"exhausted={exhausted}", not exhausted)


run_isolated(run_case)
