"""Checks the commands of bin/tally as an outside tool uses them."""

import argparse
import json
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import interface
from cluster import TALLY_PATH, Cluster, is_process_running, run_tally, wait_until
from history import CSV_TYPE, Record, encode_csv, encode_json_lines, parse_totals
from interface import expect_equal, expect_fragments, expect_totals, expect_types

MAX_STATUS_DURATION_S = 3
NODE_TYPES = {"name": str, "role": str, "pid": int, "running": bool, "data_directory": str}
FIGURE_NAMES = """acknowledged_records lost_records double_counted_records records_per_s
    records_per_cpu_s ack_p99_ms visible_p50_ms visible_p99_ms visible_max_ms max_stall_ms
    max_ack_gap_ms backlog_clear_s peak_rss_bytes disk_bytes_per_record
    whole_run_visible_p99_ms""".split()
WORKLOAD = {
    "name": "interface",
    "job": "usage-totals",
    "workers": 4,
    "coordinators": 3,
    "partitions": 100,
    "sites": 200,
    "subscribers": 20000,
    "subscriber_zipf_exponent": 0.5,
    "site_zipf_exponent": 0.75,
    "hot_subscribers": {"count": 10, "share": 0.01},
    "subscriber_id_pattern": "imsi",
    "frame_interval_ms": 1000,
    "retransmit_share": 0.001,
    "phases": [
        {"duration_s": 2, "records_per_s": 10000, "subscriber_order": "sweep", "warmup": True},
        {"duration_s": 3, "records_per_s": 10000},
    ],
    "faults": [],
    "limits": {"visible_p99_ms": 60000, "ack_p99_ms": 60000, "max_stall_ms": 60000},
}
FAULTS = [
    {"action": "kill", "target": "worker", "count": 1, "max_stall_ms": 60000},
    {"action": "pause", "target": "coordinator"},
    {"action": "isolate", "target": "leader", "one_way": True, "keep_ledger_reachable": True},
    {"action": "disconnect_sites", "target": "sites", "replay_acked_s": 2, "source_restart": True},
    {"action": "wipe_disk", "target": "ledger"},
    {"action": "rollback_disk", "target": "worker", "rollback_s": 3},
    {"action": "kill", "target": "all"},
]


def send_file(cluster: Cluster, name: str, content: bytes) -> subprocess.CompletedProcess:
    """Runs send with relative paths."""
    parent = cluster.directory.parent
    (parent / name).write_bytes(content)
    return run_tally("send", name, "--directory", cluster.directory.name, working_directory=parent)


def check_status(cluster: Cluster, base_port: int) -> Iterator[str]:
    status = cluster.get_status()
    status_types = {"leader": str, "epoch": int, "visible_batch": int, "fully_replicated": bool}
    yield from expect_types("status", status, status_types)
    roles = sorted(node["role"] for node in status["nodes"])
    yield from expect_equal(
        "default roles", roles, ["coordinator"] * 3 + ["ledger"] + ["worker"] * 3
    )
    for name, node in cluster.nodes.items():
        yield from expect_types(name, node, NODE_TYPES)
        expected_directory = cluster.directory / "data" / name
        yield from expect_equal(name, cluster.get_data_directory(name), expected_directory)
        prefix, _, port = node["http_url"].rpartition(":")
        actual = prefix, int(port) in range(base_port, base_port + 200)
        yield from expect_equal(f"{name} http_url", actual, ("http://127.0.0.1", True))
    cluster.start_nodes()
    cluster.start_nodes("--node", "worker-0")
    yield from expect_equal("second start", list(cluster.nodes.values()), status["nodes"])


def check_send(cluster: Cluster) -> Iterator[str]:
    forms = list(interface.list_csv_forms(site_id=2))
    invalid_inputs = list(interface.list_invalid_inputs())[::5]
    records = [interface.REFUSED_RECORD._replace(sequence=index) for index in range(200_000)]
    invalid_inputs.append((CSV_TYPE, encode_csv(records) + b"1,1,1,1,0,0,x7,1\n", ["line 200002"]))
    with ThreadPoolExecutor(3) as executor:
        refusals = [
            executor.submit(send_file, cluster, f"invalid-{index}", content)
            for index, (_, content, _) in enumerate(invalid_inputs)
        ]
        sends = [executor.submit(send_file, cluster, f"{f[0]}.csv", f[2]) for f in forms]
    for refusal, (_, _, fragments) in zip(refusals, invalid_inputs):
        yield from expect_equal(f"send {fragments}", refusal.result().returncode, 3)
        yield from expect_fragments("send", refusal.result().stderr, fragments)
    for send, (name, subscriber_id, _) in zip(sends, forms):
        if send.result().returncode != 0:
            yield f"send {name}: {send.result().stderr}"
        else:
            yield from expect_totals(cluster, f"send {name}", subscriber_id, (30, 300, 2))
    records = [Record(9, 9, index, "009", 1_767_225_600_000, 0, 1, 2) for index in range(1000)]
    cluster.signal_nodes(["worker-0"], signal.SIGSTOP)
    for content in (encode_json_lines(records[:700]), encode_json_lines(records[::-1])):
        yield from expect_equal("send JSON", send_file(cluster, "a.jsonl", content).returncode, 0)
    cluster.signal_nodes(["worker-0"], signal.SIGCONT)
    yield from expect_totals(cluster, "overlapping files", "009", (1000, 2000, 1000))
    response = cluster.read_ledger(f"/v1/totals?subscriber_id={interface.REFUSED_SUBSCRIBER_ID}")
    yield from expect_equal("refused files", response.body, b"")


def check_signals(cluster: Cluster) -> Iterator[str]:
    old_leader = cluster.find_leader()
    cluster.signal_nodes([old_leader], signal.SIGSTOP)
    wait_until("another leader", lambda: cluster.find_leader() != old_leader)
    cluster.signal_nodes([old_leader], signal.SIGCONT)
    cluster.wait_for_replication()

    cluster.signal_nodes(["worker-1"], signal.SIGTERM)
    yield from expect_equal("stopped worker", cluster.get_status()["fully_replicated"], False)
    yield from expect_equal("stopped worker", cluster.nodes["worker-1"]["running"], False)
    command = [TALLY_PATH, "node", "--config", cluster.directory / "cluster.conf"]
    command += ["--name", "worker-1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT) as process:
        try:
            wait_until("the foreground node", lambda: cluster.get_status()["fully_replicated"], 30)
            yield from expect_equal("foreground pid", cluster.nodes["worker-1"]["pid"], process.pid)
        finally:
            process.terminate()
    cluster.start_nodes()

    pids = [node["pid"] for node in cluster.nodes.values()]
    cluster.signal_nodes(list(cluster.nodes), signal.SIGSTOP)
    for state in ("paused", "stopped"):
        status = cluster.get_status()
        actual = [status[name] for name in ("leader", "epoch", "visible_batch", "fully_replicated")]
        yield from expect_equal(f"status of {state} nodes", actual, [None, None, None, False])
        cluster.require_success("stop")
        yield from expect_equal("processes after stop", list(filter(is_process_running, pids)), [])
    if max(cluster.status_durations_s) > MAX_STATUS_DURATION_S:
        yield f"status: duration_s={max(cluster.status_durations_s):.1f} exceeds the limit"
    for verb in ("start", "stop"):
        yield from expect_types(verb, json.loads(cluster.require_success(verb, "--json")), {})


def check_period_totals(cluster: Cluster) -> Iterator[str]:
    records = [
        Record(1, 1, 0, "07", "2026-01-31T23:59:59.999Z", 0, 1, 10),
        Record(1, 1, 1, "07", "2026-02-01T00:30:00+01:00", 0, 2, 20),
        Record(1, 1, 2, "07", "2026-01-31T19:00:00-05:00", 0, 4, 40),
        Record(1, 1, 3, "07", "2024-02-29T12:00:00Z", 2**31 - 1, 8, 80),
        Record(1, 1, 4, "07", 978_307_200_000, 3, 16, 160),
    ]
    yield from expect_equal("send", send_file(cluster, "p.csv", encode_csv(records)).returncode, 0)
    expected = [
        (("07", "2001-01-01", 3), (16, 160, 1)),
        (("07", "2024-02-01", 2**31 - 1), (8, 80, 1)),
        (("07", "2026-01-01", 0), (3, 30, 2)),
        (("07", "2026-02-01", 0), (4, 40, 1)),
    ]
    wait_until("batch 1", lambda: cluster.get_status()["visible_batch"])
    for path in ("/v1/totals", "/v1/totals?subscriber_id=07", "/v1/batches/1/rows"):
        actual = parse_totals("period-totals", cluster.read_ledger(path).parse_lines())
        yield from expect_equal(f"period-totals {path}", actual, expected)


def check_bench(directory: Path, options: argparse.Namespace) -> Iterator[str]:
    faults = [
        fault | {"at_s": 8 + 6 * index, "duration_s": 1, "settle_s": 2}
        for index, fault in enumerate(FAULTS)
    ]
    phases = [WORKLOAD["phases"][0], {"duration_s": 50, "records_per_s": 10000}]
    unknown_field = {"unknown_field": 1, "job": "period-totals", "subscriber_id_pattern": "strided"}
    missed_limit = {"limits": {"visible_p99_ms": 1}, "subscriber_id_pattern": "random"}
    for name, overrides, exit_code, ignored_fields in [
        ("faults", {"faults": faults, "phases": phases}, 0, []),
        ("unknown field", unknown_field, 0, ["unknown_field"]),
        ("missed limit", missed_limit, 1, []),
    ]:
        path = directory / f"{name}.json"
        path.write_text(json.dumps(WORKLOAD | {"seed": options.seed} | overrides))
        result = run_tally("bench", path, "--json", "--base-port", options.base_port)
        path.with_suffix(".log").write_text(result.stderr + result.stdout)
        description = f"bench {name}"
        yield from expect_equal(description + " exit code", result.returncode, exit_code)
        report = json.loads(result.stdout or "{}")
        yield from expect_types(description, report, dict.fromkeys(FIGURE_NAMES, int | float))
        role_types = dict.fromkeys(["worker", "coordinator", "ledger"], int | float)
        yield from expect_types(description, report.get("cpu_cores", {}), role_types)
        actual = report.get("exact"), report.get("ignored_fields")
        yield from expect_equal(description, actual, (True, ignored_fields))
        yield from expect_fragments(description, result.stderr, ignored_fields)


def check_commands(directory: Path, options: argparse.Namespace) -> list[str]:
    port_option = ("--base-port", options.base_port)
    with Cluster(directory / "default cluster", *port_option) as cluster:
        violations = [
            *check_status(cluster, options.base_port),
            *check_send(cluster),
            *check_signals(cluster),
        ]
    period_options = ("--job", "period-totals", "--batch-interval", "250ms", "--coordinators", 5)
    with Cluster(directory / "periods", *port_option, *period_options) as cluster:
        violations += check_period_totals(cluster)
    return violations + list(check_bench(directory, options))
