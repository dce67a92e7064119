"""One partition's state would grow to 240 MB, and three workers have heaps of 192 MiB. Billing must pause with an alarm, without an exit,
and not before the state has 90 MB. Once the workers have larger heaps, every acknowledged record must be billed.

--control has 32 partitions, which the workers spill."""
from core_support import count_heap_exhaustions, format_heap_options, list_stopped_nodes
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, wait_until

KEY_COUNT, REQUEST_RECORD_COUNT = 120_000, 2000
MIN_BILLED_KEY_COUNT = 45_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "SessionDetailsJob") + "batch_interval = 200ms\n"
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=32 if IS_CONTROL else 1, configuration=configuration + format_heap_options(ledger=1000, worker=192))
    cluster.start_cluster()
    is_deferred, is_stalled = False, False
    for start in range(0, KEY_COUNT, REQUEST_RECORD_COUNT):
        end = start + REQUEST_RECORD_COUNT
        cluster.post_records("site_id,stream_id,sequence,session\n" + "".join(f"1,1,{session},{session}\n" for session in range(start, end)))
        if not is_deferred and not is_stalled:
            is_stalled = not wait_until(lambda: cluster.read_audit_totals().get("billed") == end or "partition_too_large" in cluster.list_alarm_codes(), 30)
            is_deferred = "partition_too_large" in cluster.list_alarm_codes()
    reaches_minimum = cluster.wait_for_outcomes(MIN_BILLED_KEY_COUNT, 30)
    stopped_nodes = list_stopped_nodes(cluster)
    log_step(f"totals={cluster.read_audit_totals()} alarms={cluster.list_alarm_codes()}")
    cluster.configuration = configuration + format_heap_options(ledger=1000, worker=1200)
    cluster.write_configuration()
    for name in cluster.get_names("worker"):
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
    cluster.wait_for_outcomes(KEY_COUNT, 120)
    totals = cluster.read_audit_totals()
    expected = {"is_deferred": not IS_CONTROL, "is_stalled": False, "reaches_minimum": True, "billed": KEY_COUNT, "rejected": 0, "stopped": [], "heap_exhaustion_count": 0}
    actual = {"is_deferred": is_deferred, "is_stalled": is_stalled, "reaches_minimum": reaches_minimum, "billed": totals.get("billed"), "rejected": totals.get("rejected"),
              "stopped": stopped_nodes + list_stopped_nodes(cluster), "heap_exhaustion_count": count_heap_exhaustions(cluster, "worker")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
