"""Pauses a command between its lookup in the archive and its reversal."""
import ctypes
import glob
import os
import select
import signal
import subprocess

from harness import Cluster, read_file, require_condition, write_file

IN_OPEN = 0x20


def start_paused_lookup(cluster: Cluster, archive_directory: str, *arguments: str) -> subprocess.Popen:
    """Starts `tally` with arguments, and sends it SIGSTOP once its lookup opens an archived block."""
    library = ctypes.CDLL(None)
    descriptor, directories = library.inotify_init(), glob.glob(f"{archive_directory}/blocks/*")
    require_condition(directories and all(library.inotify_add_watch(descriptor, path.encode(), IN_OPEN) > 0 for path in directories), "cannot watch the archived blocks")
    class_log = f"{cluster.directory}-classes.log"
    write_file(class_log, "")
    environment = os.environ | {"TALLY_JAVA_OPTS": f"{os.environ['TALLY_JAVA_OPTS']} -Xlog:class+load:file={class_log}::filecount=0"}
    process = subprocess.Popen(cluster.create_command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment)
    while True:
        require_condition(select.select([descriptor], [], [], 120)[0], "the command opened no block within timeout=120 s")
        process.send_signal(signal.SIGSTOP)
        os.read(descriptor, 4096)
        # The leader opens blocks too, possibly before the lookup has started.
        if ".RecordFinder " in read_file(class_log):
            os.close(descriptor)
            return process
        process.send_signal(signal.SIGCONT)
