"""Two workers are unreachable during a restore, so the restored cluster has their names at other addresses. After the partition they reach the
restored leader, but stay active because both memberships have the same version. They acknowledge records that no batch ever holds.

--fewer-workers restores with only the two reachable workers, which raises no alarm at all.
--control removes a worker from the former cluster first, so that the versions differ."""
import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, run_isolated, wait_until

UNREACHABLE_NAMES = ["worker-2", "worker-3"]


def isolate_hosts(hosts):
    """Drops the packets between hosts and all other addresses. An empty list heals the partition."""
    members = "{ " + ", ".join(hosts) + " }"
    rules = f"ip saddr {members} ip daddr != {members} drop\nip saddr != {members} ip daddr {members} drop\n" if hosts else ""
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table ip fault\ndelete table ip fault\ntable ip fault {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")


def run_case(work_directory):
    configuration = f'archive = "{work_directory}/archive"'
    former = Cluster(work_directory, worker_count=5, configuration=configuration)
    former.start_cluster()
    former.post_records(format_records(create_records(0, 100)))
    former.require_outcomes(100)
    if IS_CONTROL:
        former.run_tally("cluster", "remove-worker", "worker-4", check=True)
        del former.addresses["worker-4"]
    former.run_tally("backup", check=True)
    isolate_hosts([former.addresses[name][0] for name in UNREACHABLE_NAMES])
    former.kill_nodes(*(name for name in former.addresses if name not in UNREACHABLE_NAMES))

    # The restored nodes keep the reachable hosts and the secret, as with --hosts and --credentials.
    worker_count = 2 if "--fewer-workers" in sys.argv else 4
    restored = Cluster(f"{work_directory}/restored", worker_count=worker_count, configuration=configuration)
    restored.addresses |= {f"worker-{index}": (f"127.0.3.{10 + index}", 7400) for index in range(2, worker_count)}
    restored.write_configuration()
    subprocess.run(["bin/tally", "restore", "--archive", f"{work_directory}/archive", "--workers", str(worker_count), "--directory", f"{work_directory}/prepared"], check=True)
    os.rename(f"{work_directory}/prepared/data", f"{restored.directory}/data")
    shutil.copy(f"{former.directory}/admin.secret", restored.directory)
    restored.start_cluster()
    restored.require_outcomes(100)
    restored.run_tally("cluster", "dismiss-loss", "1", check=True)

    isolate_hosts([])
    time.sleep(25)
    log_step("alarms of the restored leader:", restored.list_alarm_codes())
    status = former.send_request("worker-2", "/v1/records", format_records(create_records(100, 200)))[0]
    log_step(f"the former worker-2 answered with status={status}")
    acknowledged_count = 200 if status == 200 else 100
    wait_until(lambda: restored.read_audit_totals().get("billed") == acknowledged_count, 45)
    restored.run_tally("audit", "reconcile")
    billed_count = restored.read_audit_totals().get("billed")
    return report_result(acknowledged_count, billed_count, billed_count == acknowledged_count)


run_isolated(run_case)
