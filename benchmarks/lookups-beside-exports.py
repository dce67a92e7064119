#!/usr/bin/env python3
"""Times lookups on a new local cluster: alone, beside slow exports, and beside full-speed scans.

Usage: lookups-beside-exports.py PATH_OF_TALLY
"""
import http.client
import json
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time

KEY_COUNT = 5_000_000
PHASE_SECONDS = 30
VISIBILITY_SECONDS = 10
BASE_PORT = 7400
LEDGER_ADDRESS = ("127.0.0.1", BASE_PORT + 7)


def write_records(path):
    with open(path, "w", encoding="utf-8") as file:
        file.write("site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes\n")
        event_time = time.time_ns() // 1_000_000
        file.writelines(f"1,1,{key},{key:015},{event_time},1,{key}\n" for key in range(KEY_COUNT))


def time_lookups(phase):
    latencies_ms, failure_count = [], 0
    connection = http.client.HTTPConnection(*LEDGER_ADDRESS, timeout=10)
    deadline = time.monotonic() + PHASE_SECONDS
    while (start := time.monotonic()) < deadline:
        key = random.randrange(KEY_COUNT)
        try:
            connection.request("GET", f"/v1/totals?subscriber_id={key:015}")
            response = connection.getresponse()
            body = response.read()
            failure_count += response.status != 200 or not body or json.loads(body)["downlink_bytes"] != key
        except (OSError, http.client.HTTPException):
            failure_count += 1
            connection.close()
        latencies_ms.append(1000 * (time.monotonic() - start))
        time.sleep(0.01)
    latencies_ms.sort()
    print(f"{phase}: {failure_count} of {len(latencies_ms)} lookups failed;",
          f"p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.1f} ms, maximum {latencies_ms[-1]:.1f} ms", flush=True)


def export_slowly(stopped):
    with socket.create_connection(LEDGER_ADDRESS) as connection:
        connection.sendall(b"GET /v1/totals HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        while not stopped.wait(1) and connection.recv(65536):
            pass


def export_repeatedly(stopped):
    while not stopped.is_set():
        subprocess.run(["curl", "--silent", "--output", "/dev/null", "http://%s:%d/v1/totals" % LEDGER_ADDRESS], check=True)


def time_lookups_beside(phase, export, thread_count):
    stopped = threading.Event()
    threads = [threading.Thread(target=export, args=(stopped,)) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    time_lookups(f"beside {thread_count} {phase}")
    stopped.set()
    for thread in threads:
        thread.join()


def main(tally):
    with tempfile.TemporaryDirectory() as directory:
        def run_tally(*arguments):
            subprocess.run([tally, *arguments, "--directory", f"{directory}/cluster"], check=True, stdout=subprocess.DEVNULL)

        write_records(f"{directory}/records.csv")
        run_tally("cluster", "start", "--base-port", str(BASE_PORT))
        try:
            run_tally("send", f"{directory}/records.csv")
            time.sleep(VISIBILITY_SECONDS)
            time_lookups("alone")
            time_lookups_beside("slow exports", export_slowly, 300)  # The ledger serves 256 and refuses the rest.
            time_lookups_beside("full scans", export_repeatedly, 8)
        finally:
            run_tally("cluster", "stop")


if __name__ == "__main__":
    main(sys.argv[1])
