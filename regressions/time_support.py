"""Fake clocks and corrections for the scripts about time."""
import csv
import glob
import json
import os
import subprocess
import time

from harness import Cluster, require_condition, write_file

WINDOW_HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
DAY_SECONDS = 86_400


def get_time_millis():
    return int(time.time() * 1000)


def create_small_cluster(work_directory, configuration="", coordinator_count=1, **options):
    return Cluster(work_directory, worker_count=2, coordinator_count=coordinator_count, configuration="batch_interval = 200ms\n" + configuration, **options)


class FakeClock:
    """A wall clock with an adjustable offset, for the processes that get its environment. The monotonic clock is unchanged."""

    def __init__(self, work_directory, name, offset_seconds=0):
        self.path = f"{work_directory}/{name}.faketime"
        self.set_offset(offset_seconds)

    def set_offset(self, offset_seconds):
        self.offset_seconds = offset_seconds
        write_file(f"{self.path}.next", f"{offset_seconds:+d}\n")
        os.replace(f"{self.path}.next", self.path)

    def get_time_millis(self):
        return get_time_millis() + 1000 * self.offset_seconds

    def get_environment(self):
        library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        require_condition(library_paths, "libfaketime is not installed")
        return {"LD_PRELOAD": library_paths[0], "FAKETIME_TIMESTAMP_FILE": self.path, "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME_DISABLE_SHM": "1", "NO_FAKE_STAT": "1"}

    def start_nodes(self, cluster, *names):
        """Starts the named nodes, or the whole cluster, with this clock."""
        for arguments in [("--node", name) for name in names] or [()]:
            result = subprocess.run(cluster.create_command("cluster", "start", *arguments), env=os.environ | self.get_environment(), capture_output=True, text=True, timeout=120)
            require_condition(result.returncode == 0, f"cluster start {arguments} failed: {result.stderr}")


def read_time_status(cluster):
    status, body = cluster.send_request(cluster.get_leader_status().get("name", "coordinator-0"), "/v1/time")
    return json.loads(body) if status == 200 else {}


def sum_totals(cluster, field_name, path="/v1/totals"):
    return sum(row[field_name] for row in cluster.read_rows(path))


def correct_rejects(cluster, work_directory, *export_options, edit_row=None):
    """Exports the open rejects, applies edit_row to each, and sends them, as docs/audit.md describes. Returns the result of the send."""
    path = f"{work_directory}/rejects-{time.monotonic_ns()}.csv"
    cluster.run_tally("ledger", "rejects", "--output", path, *export_options, check=True, quiet=True)
    if edit_row:
        with open(path, newline="", encoding="utf-8-sig") as file:
            rows = list(csv.DictReader(file))
        if not rows:
            return None
        with open(path, "w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(row | edit_row(row) for row in rows)
    return cluster.run_tally("send", path)
