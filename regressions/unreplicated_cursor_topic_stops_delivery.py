"""The event topic has two replicas, and so have Kafka's internal topics. `tally deliver` creates its cursor topic with the broker's default replication factor, which is 1.
When the broker with that one replica stops, no event is delivered, although the event topic is writable.

--control creates the cursor topic beforehand, with two replicas."""
from connectors_support import KafkaCluster, run_parallel, start_delivery
from harness import Cluster, IS_CONTROL, create_records, format_job_configuration, format_records, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until


def run_case(work_directory):
    kafka = KafkaCluster(work_directory, broker_count=2)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "RecordEventJob"))
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("alerts", 2)
    if IS_CONTROL:
        kafka.create_topic("alerts-cursors", 1, "cleanup.policy=compact")
    delivery = start_delivery(cluster, kafka)
    cluster.post_records(format_records(create_records(0, 100)))
    require_condition(wait_until(lambda: len(kafka.read_keys("alerts")) == 100, 60), "the first events were not delivered")
    broker_id = int(kafka.run_command("get_leader", "alerts-cursors", 0))
    log_step(f"the cursor topic has replica_count={kafka.run_command('count_replicas', 'alerts-cursors', 0)}; killing broker_id={broker_id}")
    kafka.stop_node(broker_id)
    for partition in range(2):
        kafka.wait_for_answer(str(3 - broker_id), "get_leader", "alerts", partition)
    cluster.post_records(format_records(create_records(100, 200)))
    wait_until(lambda: len(kafka.read_keys("alerts")) == 200, 70, interval=2)
    delivery.print_log(2)
    event_count = len(kafka.read_keys("alerts"))
    return report_result("event_count=200", f"event_count={event_count} alarms={cluster.list_alarm_codes()}", event_count == 200)


resolve_kafka_class_path()
run_isolated(run_case)
