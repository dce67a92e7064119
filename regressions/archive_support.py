"""Restored clusters and ledger reads for the scripts about the archive."""
import glob
import http.client
import json
import os
import re
import shutil
import subprocess

from harness import Cluster, find_source_file, read_file, require_condition, wait_until, write_file

JVM_OPTIONS = "".join(
    f'jvm_options.{role} = ["-Xms64m", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))


class RestoredCluster(Cluster):
    """The cluster that `tally restore` writes to work_directory/name."""

    def __init__(self, work_directory, name="restored"):
        self.directory, self.addresses = f"{work_directory}/{name}", {}
        self.last_batch = self.loss_number = None

    def restore_archive(self, archive_url, *options, check=True):
        """Runs `tally restore`. After a success, reads the nodes' addresses and limits their heaps."""
        result = self.run_tally("restore", "--archive", archive_url, *options, check=check)
        if result.returncode == 0:
            self.last_batch = int(re.search(r"through batch (\d+)", result.stdout)[1])
            self.loss_number = re.search(r"dismiss-loss (\d+)", result.stdout)[1]
            self.read_addresses()
        return result

    def read_addresses(self):
        configuration = read_file(f"{self.directory}/cluster.conf")
        nodes = re.findall(r'name = "?([\w-]+)"?,.*?host = "([^"]+)".*?node_port = (\d+)', configuration)
        require_condition(nodes, "cluster.conf lists no node")
        self.addresses = {name: (host, int(port)) for name, host, port in nodes}
        write_file(f"{self.directory}/cluster.conf", configuration + "\n" + JVM_OPTIONS)


def read_batch_rows(cluster, path, timeout=10):
    """Returns (the header Tally-Batch, the rows) from the first ledger node that answers with status 200, or None."""
    for name in cluster.get_names("ledger"):
        host, port = cluster.addresses[name]
        connection = http.client.HTTPConnection(host, port + 1, timeout=timeout)
        try:
            connection.request("GET", path, headers={"Host": "127.0.0.1"})
            response = connection.getresponse()
            body = response.read().decode()
            if response.status == 200:
                return int(response.getheader("Tally-Batch") or 0), [json.loads(line) for line in body.splitlines()]
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
    return None


def read_visible_batch(cluster):
    return (cluster.read_rows("/v1/status") or [{}])[0].get("visible_batch", 0)


def start_outage(archive_directory):
    """Makes the store unavailable, as if its file system were unmounted."""
    os.rename(archive_directory, archive_directory + "-unmounted")


def end_outage(archive_directory):
    os.rename(archive_directory + "-unmounted", archive_directory)


def start_postgresql(work_directory):
    """Starts a server on 127.0.0.1:5432 as the user nobody, and returns its JDBC URL."""
    binary_directory = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
    data_directory = f"{work_directory}/postgresql"
    os.makedirs(data_directory)
    os.chmod(work_directory, 0o755)
    shutil.chown(data_directory, "nobody")
    options = {"user": "nobody", "cwd": "/", "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run([f"{binary_directory}/initdb", "-D", data_directory, "-U", "postgres", "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C"], check=True, **options)
    subprocess.Popen([f"{binary_directory}/postgres", "-D", data_directory, "-h", "127.0.0.1", "-k", data_directory, "-c", "shared_buffers=32MB",
                      "-c", "shared_memory_type=mmap", "-c", "dynamic_shared_memory_type=mmap"], **options)
    require_condition(wait_until(lambda: subprocess.run([f"{binary_directory}/pg_isready", "-h", "127.0.0.1"], **options).returncode == 0, 60), "PostgreSQL has not started")
    return "jdbc:postgresql://127.0.0.1:5432/postgres?user=postgres"


def preload_library(work_directory: str, library_name: str) -> None:
    """Compiles library_name.c, and loads it into every process that starts later."""
    library_path = f"{work_directory}/{library_name}.so"
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library_path, find_source_file(f"{library_name}.c"), "-ldl"], check=True)
    os.environ["LD_PRELOAD"] = library_path


def preload_hung_writes(work_directory, path_prefix):
    """Loads hung_writes.c into every process that starts later. Returns the path of the flag file that blocks the writes of paths with path_prefix."""
    flag_path = f"{work_directory}/hung"
    preload_library(work_directory, "hung_writes")
    os.environ.update(HUNG_PATH_PREFIX=path_prefix, HUNG_FLAG_PATH=flag_path)
    return flag_path
