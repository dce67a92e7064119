"""A repeated `send --assign-ids` reports `"published": true` for rows that a restore has lost while it waited, and does not resend them.

The archive is unmounted, so the file's rows are planned but not published. The first send ends with `"published": false`, and is repeated with a longer timeout.
Every node is then lost, and the cluster is restored at the same addresses. --control lets the first send wait instead of repeating it."""
import json
import os
import shutil
import subprocess

from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows
from harness import Cluster, IS_CONTROL, log_step, report_result, require_condition, run_isolated, wait_until, write_file


def get_planned_batch(cluster):
    status, body = cluster.send_request("coordinator-0", "/v1/history")
    return json.loads(body)["batch"] if status == 200 else 0


def start_send(cluster, path, *options):
    return subprocess.Popen(cluster.create_command("send", path, "--assign-ids", "--json", *options), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def block_site_ports():
    rules = "table ip sites {\nchain input {\ntype filter hook input priority 0\ntcp dport 7402 reject with tcp reset\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_case(work_directory):
    archive_directory, path = f"{work_directory}/archive", f"{work_directory}/usage.csv"
    options = {"worker_count": 2, "coordinator_count": 1, "configuration": f'archive = "{archive_directory}"\n'}
    cluster = Cluster(work_directory, **options)
    cluster.start_cluster()
    cluster.run_tally("backup", check=True)
    write_file(path, UNNUMBERED_HEADER + format_unnumbered_rows(0, 1000))

    # The blocked ports only make the outage start between the file's registration and its rows.
    block_site_ports()
    command = start_send(cluster, path, f"--publication-timeout={'5m' if IS_CONTROL else '5s'}")
    require_condition(wait_until(lambda: "1000" in cluster.run_tally("files", "list", quiet=True).stdout.replace(",", ""), 40), "the file is not registered")
    require_condition(not wait_until(lambda: command.poll() is not None, 4), "the send ended without a site port")
    registration_batch = get_planned_batch(cluster)
    os.rename(archive_directory, f"{archive_directory}-unmounted")
    subprocess.run(["nft", "delete", "table", "ip", "sites"], check=True)
    require_condition(wait_until(lambda: get_planned_batch(cluster) > registration_batch, 30), "the rows are not planned")
    if not IS_CONTROL:
        log_step("first send:", command.communicate(timeout=60)[0].strip())
        command = start_send(cluster, path, "--publication-timeout=5m")
    require_condition(not wait_until(lambda: command.poll() is not None, 10), "the send ended during the archive's outage")

    cluster.kill_nodes(*cluster.get_names())
    os.rename(f"{archive_directory}-unmounted", archive_directory)
    restore_options = ["--archive", archive_directory, "-d", f"{work_directory}/restored", "--coordinators", "1", "--workers", "2"]
    subprocess.run(["bin/tally", "restore", *restore_options], capture_output=True, check=True)
    cluster = Cluster(f"{work_directory}/new", **options)
    shutil.move(f"{work_directory}/restored/data", cluster.directory)
    cluster.start_cluster()
    output = command.communicate(timeout=120)[0].strip()
    log_step(f"waiting send: exit_code={command.returncode} {output}")
    is_published = command.returncode == 0 and json.loads(output.splitlines()[-1])["published"]
    cluster.wait_for_outcomes(1000, 10)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result("billed=1000, or published=False", f"billed={billed_count} published={is_published}", billed_count == 1000 or not is_published)


run_isolated(run_case)
