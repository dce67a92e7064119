"""Administrators' requests within the body limit would take many times their size in the heap once parsed: JSON, text, and lists
inside the fields of a message. Each must be refused, and no node may exit.

--control sends none of them."""
import http.client

from core_support import count_heap_exhaustions, format_heap_options, list_stopped_nodes
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, read_file, report_result, run_isolated, wait_until

COORDINATOR = "coordinator-0"
MAX_BODY_BYTES, MAX_PAYLOAD_BYTES = 16_000_000, 8_000_000
# In Protocol Buffers, an empty group with the unknown field number 15.
EMPTY_GROUP = b"\x7b\x7c"


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, content: bytes) -> bytes:
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_command(command_type: str, payload: bytes) -> bytes:
    return encode_field(1, b"id") + encode_field(2, command_type.encode()) + encode_field(3, payload)


def repeat_element(element: bytes, byte_count: int = MAX_BODY_BYTES) -> bytes:
    return element * (byte_count // len(element))


def list_requests() -> dict[str, tuple[str, str, bytes]]:
    def repeat_field(number: int) -> bytes:
        return repeat_element(encode_field(number, b""), MAX_PAYLOAD_BYTES)

    return {
        "json_list": ("PUT", "/v1/feature-level", b"[" + repeat_element(b"{},") + b"{}]"),
        "archive_url": ("PUT", "/v1/archive/url", b"s3://bucket" + repeat_element(b"/a")),
        "invalid_text": ("PUT", "/v1/time/sources/1", repeat_element(b"\xff")),
        "group": ("POST", "/v1/source-registry/query", b"\x7b" + repeat_element(EMPTY_GROUP) + b"\x7c"),
        "fingerprints": ("POST", "/v1/source-registry/query", encode_field(4, repeat_element(b"\1"))),
        "change": ("POST", "/v1/source-registry/updates/1", encode_field(1, repeat_element(EMPTY_GROUP))),
        "most_fields": ("POST", "/v1/source-registry/updates/2", encode_field(1, encode_field(15, b"a")) * 200_000),
        "parameters": ("POST", "/v1/commands", encode_command("job_upgrade", encode_field(1, repeat_field(4)))),
        "joint_partitions": ("POST", "/v1/commands", encode_command("lookup_table", encode_field(574, repeat_field(6)))),
        "guarded_keys": ("POST", "/v1/commands", encode_command("lookup_table", encode_field(11, repeat_element(b"\1", MAX_PAYLOAD_BYTES)))),
        "columns": ("POST", "/v1/commands", encode_command("reversal", repeat_field(1)))}


def send_admin_request(cluster: Cluster, method: str, path: str, body: bytes) -> int:
    """Returns the status, or 0 after a connection error."""
    host, port = cluster.addresses[COORDINATOR]
    secret = read_file(f"{cluster.directory}/admin.secret").strip()
    connection = http.client.HTTPConnection(host, port + 1, timeout=60)
    try:
        connection.request(method, path, body, {"Content-Type": "application/x-protobuf", "Host": "127.0.0.1", "Authorization": f"Bearer {secret}"})
        response = connection.getresponse()
        log_step(f"{path}: {response.status} {response.read()[:200]!r}")
        return response.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=1, configuration=format_heap_options(coordinator=128))
    cluster.start_cluster()
    unrefused_statuses = {}
    for name, request in ({} if IS_CONTROL else list_requests()).items():
        status = send_admin_request(cluster, *request)
        if status not in (400, 409, 413, 422):
            unrefused_statuses[name] = status
            if wait_until(lambda: list_stopped_nodes(cluster), 5):
                cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.wait_for_outcomes(10)
    expected = {"unrefused_statuses": {}, "billed": 10, "stopped": [], "heap_exhaustion_count": 0}
    actual = {"unrefused_statuses": unrefused_statuses, "billed": cluster.read_audit_totals().get("billed"), "stopped": list_stopped_nodes(cluster),
              "heap_exhaustion_count": count_heap_exhaustions(cluster, "coordinator")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
