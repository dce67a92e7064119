"""With two workers, a broken link between one of them and the leader stops billing, with no election.

--control has three workers."""
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=3 if IS_CONTROL else 2)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    leader_status = {}
    require_condition(wait_until(lambda: leader_status.update(cluster.get_leader_status()) or leader_status, 60), "no leader")
    worker, leader = cluster.addresses["worker-0"][0], cluster.addresses[leader_status["name"]][0]
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table ip fault {\nchain input {\ntype filter hook input priority 0;\n"
                   f"ip saddr . ip daddr {{ {worker} . {leader}, {leader} . {worker} }} drop\n}}\n}}\n")
    cluster.post_records(format_records(create_records(10, 20)))
    is_billed = cluster.wait_for_outcomes(20, 30)
    return report_result("billed=20", f"{cluster.read_audit_totals()} alarms={cluster.list_alarm_codes()}", is_billed)


run_isolated(run_case)
