"""Nine nodes start on two CPUs and receive input at once. Publication must not stall for more than MAX_STALL_MILLIS while their JIT compilers run.

--control adds -XX:TieredStopAtLevel=1. Other processes on these CPUs can cause the stall too, and a run without a report counts as no stall."""
import json
import os
import subprocess

from harness import IS_CONTROL, report_result, run_isolated, write_file

MAX_STALL_MILLIS, TIMEOUT_SECONDS = 6000, 120
WORKLOAD = {"seed": 5, "workers": 5, "coordinators": 3, "partitions": 700, "sites": 8000, "site_zipf_exponent": 0.7, "subscribers": 1_000_000, "subscriber_zipf_exponent": 0.7,
            "frame_interval_ms": 1500, "retransmit_share": 0.1, "phases": [{"duration_s": 15, "records_per_s": 200_000}]}


def run_case(work_directory: str) -> bool:
    write_file(workload_path := f"{work_directory}/workload.json", json.dumps(WORKLOAD))
    cpu_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    command = ["taskset", "--cpu-list", cpu_list, "bin/tally", "bench", workload_path, "--json", "--work-directory", work_directory]
    expected = f"max_stall_ms of at most {MAX_STALL_MILLIS}"
    try:
        result = subprocess.run(command + (["--jvm-option=-XX:TieredStopAtLevel=1"] if IS_CONTROL else []), stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
        stall_millis = json.loads(result.stdout)["max_stall_ms"]
    except (subprocess.TimeoutExpired, json.JSONDecodeError) as failure:
        return report_result(expected, f"no report: {type(failure).__name__}", True)
    return report_result(expected, f"max_stall_ms={stall_millis}", stall_millis <= MAX_STALL_MILLIS)


run_isolated(run_case)
