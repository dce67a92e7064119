"""The archive is paused, an upgrade appends two fields, and a spool's records with those fields are acknowledged. Every node is lost, and the restored job lacks
the fields, so the client cannot send. The operator follows docs/client.md: spool export --unsent, send the exported files (after the upgrade that `send` demands), delete the spool.
The export must have the acknowledged, unconfirmed records too, because the spool has their only copy.

--control keeps the spool, and starts its client after the upgrade."""
import glob
import shutil
import subprocess

from harness import IS_CONTROL, compile_source, format_job_configuration, log_step, read_file, report_result, require_condition, run_isolated, wait_until
from operator_support import LocalCluster

ACKNOWLEDGED_COUNT = 20


def sum_charges(cluster: LocalCluster) -> int:
    return sum(int(row["charge"]) for row in cluster.read_rows("/v1/totals") or [])


def run_case(work_directory: str) -> bool:
    spool_directory, export_path = f"{work_directory}/spool", f"{work_directory}/export.jsonl"
    class_path = ":".join(compile_source(work_directory, "FieldListSender"))

    def start_sender(cluster: LocalCluster, record_count: int) -> subprocess.Popen[str]:
        host, port = cluster.addresses["worker-0"]
        return subprocess.Popen(["java", "-Xmx128m", "-XX:-UsePerfData", "-cp", class_path, "com.example.FieldListSender", host, str(port + 2), spool_directory,
                                 str(record_count), "surcharge", "note"], stdout=subprocess.PIPE, text=True)

    former = LocalCluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'{format_job_configuration(work_directory, "EvolvingJob")}archive = "{work_directory}/archive"\n')
    former.start_cluster()
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    former.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    sender = start_sender(former, 100)
    require_condition(wait_until(lambda: sum_charges(former) >= 10 * ACKNOWLEDGED_COUNT, 60), "the former cluster bills nothing")
    former.kill_nodes(*former.get_names())
    shutil.rmtree(f"{former.directory}/data")
    stored_count = sender.communicate()[0].count("stored")

    restored = former.restore_archive(f"{work_directory}/restored", f"{work_directory}/archive", "--coordinators", "1", "--workers", "2")
    restored.start_cluster()
    if not IS_CONTROL:
        result = subprocess.run(["bin/tally", "spool", "export", spool_directory, "--unsent", "--output", export_path], capture_output=True, text=True, check=True)
        log_step(result.stdout, result.stderr, f"stored_count={stored_count} line_count={len(read_file(export_path).splitlines())}")
    restored.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    restored.run_tally("cluster", "dismiss-loss", "1", "--schema-only", check=True)
    if IS_CONTROL:
        start_sender(restored, 30).communicate()
        stored_count += 30
    else:
        for path in glob.glob(f"{work_directory}/*export.jsonl"):
            restored.run_tally("send", path, check=True)
        shutil.rmtree(spool_directory)
    wait_until(lambda: sum_charges(restored) == 10 * stored_count, 10)
    return report_result(f"charge={10 * stored_count}", f"charge={sum_charges(restored)}", sum_charges(restored) == 10 * stored_count)


run_isolated(run_case)
