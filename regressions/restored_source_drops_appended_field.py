"""A Kafka source that starts after a restore bills its messages without the field whose upgrade the restore has lost.

The archive is paused, a job upgrade appends `surcharge`, and 100 messages with that field are billed. Every node is lost, and the cluster is restored.
The source gets the new addresses (docs/backup.md, step 5), and rereads the messages at once. The operator then repeats the upgrade.
--control repeats the upgrade before the source starts."""
import json
import shutil

from connectors_support import KafkaCluster, create_restore_target, limit_heaps, run_parallel, run_source, start_source
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until


def format_charge(sequence, **fields):
    return json.dumps({"site_id": 1, "stream_id": 1, "sequence": sequence, "account": 1, "amount": 10} | fields)


def sum_charges(cluster):
    return sum(int(row["charge"]) for row in cluster.read_rows("/v1/totals") or [])


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    configuration = f'{format_job_configuration(work_directory, "EvolvingJob")}archive = "{work_directory}/archive"\n'
    former = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=configuration)
    run_parallel(kafka.start_cluster, former.start_cluster)
    kafka.create_topic("usage")
    kafka.produce_messages("usage", [format_charge(0)])
    run_source(former, kafka)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    former.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    source = start_source(former, kafka)
    kafka.produce_messages("usage", [format_charge(sequence, surcharge=5) for sequence in range(1, 101)])
    require_condition(wait_until(lambda: sum_charges(former) == 1510, 60), "the former cluster does not show charge=1510")
    source.stop_process()
    former.kill_nodes(*former.get_names())
    shutil.rmtree(f"{former.directory}/data")

    restored, options = create_restore_target(work_directory)
    restored.run_tally("restore", "--archive", f"{work_directory}/archive", *options, check=True)
    limit_heaps(restored)
    restored.start_cluster()
    if not IS_CONTROL:
        source = start_source(restored, kafka, "--until-caught-up")
        source.wait_for_exit(45)
        source.print_log(3)
        source.stop_process()
    restored.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    run_source(restored, kafka)
    restored.require_outcomes(101)
    log_step(f"totals={restored.read_audit_totals()} rejects={restored.count_reject_reasons()} alarms={restored.list_alarm_codes()}")
    return report_result("charge=1510", f"charge={sum_charges(restored)}", sum_charges(restored) == 1510)


resolve_kafka_class_path()
run_isolated(run_case)
