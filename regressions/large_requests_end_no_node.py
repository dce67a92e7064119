"""HTTP requests within the body limit would take many times their size in the heap once parsed. Each must get an answer, and no node may exit.

--control sends only the ordinary request."""
from core_support import count_heap_exhaustions, format_heap_options, list_stopped_nodes
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated

RECORD_COUNT = 100_000


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=1, configuration=format_heap_options(coordinator=192, worker=192))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1)), names=["worker-0"])
    cluster.require_outcomes(1)
    # In Protocol Buffers, these two bytes are an empty element of the repeated field 1.
    repeated_fields = "\n\0" * 8_000_000
    requests = [] if IS_CONTROL else [
        ("worker-0", "/v1/records", format_records((2, stream_id, 0, 1, 1, 1, 1) for stream_id in range(800_000)), 413),
        ("coordinator-0", "/v1/source-registry/query", repeated_fields, 400),
        ("coordinator-0", "/v1/source-registry/updates/1", repeated_fields, 400)]
    statuses = [cluster.send_request(name, path, body, timeout=60)[0] for name, path, body, _ in requests]
    stopped_nodes = list_stopped_nodes(cluster)
    if not stopped_nodes:
        cluster.post_records(format_records(create_records(1, RECORD_COUNT)), names=["worker-0"])
        cluster.wait_for_outcomes(RECORD_COUNT)
    expected = {"statuses": [request[-1] for request in requests], "billed": RECORD_COUNT, "stopped": [], "heap_exhaustion_count": 0}
    actual = {"statuses": statuses, "billed": cluster.read_audit_totals().get("billed"), "stopped": stopped_nodes,
              "heap_exhaustion_count": count_heap_exhaustions(cluster, "worker") + count_heap_exhaustions(cluster, "coordinator")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
