"""Controls a local cluster through bin/tally, HTTP and signals only."""

import http.client
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from pathlib import Path

TALLY_PATH = Path(__file__).resolve().parents[2] / "bin" / "tally"
RECOVERY_TIMEOUT_S = 120


class CheckAborted(Exception):
    """A failure after which the scenario cannot continue."""


@dataclass(frozen=True)
class Response:
    """An HTTP response. status is 0 after a connection error, timeout or truncated body."""

    status: int
    headers: Message
    body: bytes

    def parse_object(self) -> dict:
        return json.loads(self.body)

    def parse_lines(self) -> list[dict]:
        return [json.loads(line) for line in self.body.splitlines()]


class ClientCredentials:
    """The default credentials of a TLS cluster. A changed file applies to the next connection."""

    def __init__(self):
        self.directory = Path()
        self.contexts_by_content: dict[bytes, ssl.SSLContext] = {}

    def get_context(self, kind: str) -> ssl.SSLContext:
        path = self.directory / kind / "default.pem"
        content = path.read_bytes()
        if content not in self.contexts_by_content:
            context = ssl.create_default_context(cafile=path)
            context.load_cert_chain(path)
            self.contexts_by_content[content] = context
        return self.contexts_by_content[content]


client_credentials = ClientCredentials()


def send_request(
    url: str, body=None, content_type: str | None = None, timeout_s: float = 10
) -> Response:
    """Sends a GET, or a POST if body is given. An iterator as body uses chunked encoding."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    try:
        if parts.scheme == "https":
            context = client_credentials.get_context("reader" if body is None else "gateway")
            connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=context)
        connection.request(
            "GET" if body is None else "POST",
            parts.path + (f"?{parts.query}" if parts.query else ""),
            body,
            {"Content-Type": content_type} if content_type else {},
        )
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(0, Message(), repr(error).encode())
    finally:
        connection.close()


def wait_until(description: str, condition: Callable, timeout_s: float = RECOVERY_TIMEOUT_S):
    """Returns the first truthy result of condition."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise CheckAborted(f"timeout_s={timeout_s} expired while waiting for {description}")
        time.sleep(0.1)
    return result


def run_tally(*arguments, working_directory: Path | str = "/") -> subprocess.CompletedProcess:
    return subprocess.run(
        [TALLY_PATH, *map(str, arguments)],
        cwd=working_directory,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=900,
        check=False,
    )


def is_process_running(pid: int) -> bool:
    """Returns whether any thread of pid is alive, and may therefore hold its files and ports."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster:
    """A cluster that starts on entering the context and stops on leaving it."""

    def __init__(self, directory: Path, *start_options):
        self.directory = directory
        self.start_options = start_options
        self.nodes: dict[str, dict] = {}
        self.status_durations_s: list[float] = []

    def __enter__(self) -> "Cluster":
        try:
            self.start_nodes(*self.start_options)
        except BaseException:
            self.run_command("stop")
            raise
        return self

    def __exit__(self, *exception_info) -> None:
        self.run_command("stop")

    def run_command(self, verb: str, *options) -> subprocess.CompletedProcess:
        return run_tally("cluster", verb, "--directory", self.directory, *options)

    def require_success(self, verb: str, *options) -> str:
        result = self.run_command(verb, *options)
        if result.returncode != 0:
            raise CheckAborted(
                f"cluster {verb} {options} exited with {result.returncode}: {result.stderr[-900:]}"
            )
        return result.stdout

    def start_nodes(self, *options) -> None:
        self.require_success("start", *options)
        self.get_status()

    def get_status(self) -> dict:
        start_time = time.monotonic()
        status = json.loads(self.require_success("status", "--json"))
        self.status_durations_s.append(time.monotonic() - start_time)
        self.nodes = {node["name"]: node for node in status["nodes"]}
        return status

    def list_names(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def list_urls(self, role: str) -> list[str]:
        return [self.nodes[name]["http_url"] for name in self.list_names(role)]

    def get_data_directory(self, name: str) -> Path:
        return Path(self.nodes[name]["data_directory"])

    def sum_counter(self, role: str, name: str) -> float:
        """Sums the counter over the current processes of the role that answer."""
        return sum(
            float(line.rpartition(" ")[2])
            for url in self.list_urls(role)
            for line in send_request(url + "/metrics").body.decode().splitlines()
            if line.startswith(f"tallystream_{name}")
        )

    def find_alarm_codes(self) -> set[str] | None:
        """Returns None unless a leader answers."""
        for url in self.list_urls("coordinator"):
            response = send_request(url + "/v1/status")
            if response.status == 200 and (status := response.parse_object().get("leader_status")):
                return {alarm["code"] for alarm in status["alarm_details"]}
        return None

    def find_leader(self) -> str:
        return wait_until("a leader", lambda: self.get_status()["leader"])

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        """Signals the nodes. After SIGKILL or SIGTERM, also waits until they have exited."""
        pids = [self.nodes[name]["pid"] for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            wait_until(f"the exit of {names}", lambda: not any(map(is_process_running, pids)), 30)

    def wait_for_replication(self) -> None:
        def is_replicated() -> bool:
            status = self.get_status()
            exited_names = [node["name"] for node in status["nodes"] if not node["running"]]
            if exited_names:
                raise CheckAborted(f"nodes {exited_names} exited without a signal")
            return status["fully_replicated"]

        wait_until("fully_replicated", is_replicated)

    def wait_for_outcomes(self, timeout_s: float = RECOVERY_TIMEOUT_S) -> None:
        """Waits until no record is pending. A resend gets its outcome in a later batch."""

        def has_nothing_pending() -> bool:
            result = run_tally("audit", "reconcile", "--json", "--directory", self.directory)
            return result.returncode == 0 and json.loads(result.stdout)["rows"][0]["pending"] == 0

        wait_until("a balanced audit with pending=0", has_nothing_pending, timeout_s)

    def read_ledger(self, path: str, shard_index: int = 0) -> Response:
        """Returns the first response that is neither 503 nor a connection error."""

        def read_once() -> Response | None:
            response = send_request(self.list_urls("ledger")[shard_index] + path)
            return None if response.status in (0, 503) else response

        return wait_until(f"an answer to {path}", read_once)
