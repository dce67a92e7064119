"""One partition's state fits its worker's heap, and outgrows the ledger node's 128 MiB. The ledger node stops without a memory alarm.

--control has 64 partitions."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,session\n"


def run_case(work_directory):
    job = format_job_configuration(work_directory, "SessionJob", restart_after="PT1H")
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=64 if IS_CONTROL else 1, configuration=job + 'jvm_options.ledger = ["-Xmx128m", "-XX:ActiveProcessorCount=2"]')
    cluster.start_cluster()
    sent_count, alarm_codes = 0, set()
    for _ in range(24):
        status = cluster.send_request("worker-1", "/v1/records", HEADER + "".join(f"1,1,{index},{index}\n" for index in range(sent_count, sent_count + 4000)))[0]
        sent_count += 4000 * (status == 200)
        time.sleep(0.9)
        is_published = cluster.wait_for_outcomes(sent_count, 30)
        alarm_codes.update(cluster.list_alarm_codes())
        if not is_published:
            break
    # The ledger derives these rows from the state's changes.
    changed_rows = cluster.read_rows(f"/v1/batches/{cluster.get_leader_status()['published_batch']}/rows") or []
    stopped_names = [name for name in cluster.get_names() if cluster.send_request(name, "/health")[0] != 200]
    return report_result("acknowledged records are published, the last batch has rows, and no node stops",
                         f"acknowledged={sent_count} billed={cluster.read_audit_totals().get('billed')} changed_row_count={len(changed_rows)} stopped={stopped_names} alarms={alarm_codes}",
                         is_published and len(changed_rows) > 0 and not stopped_names)


run_isolated(run_case)
