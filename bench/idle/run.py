#!/usr/bin/env python3
"""Measure three local nodes with many mostly idle groups: idle CPU, a thin uniform load, a SIGKILL and a restart."""
import argparse
import io
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path

NODES = (1, 2, 3)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, options: argparse.Namespace, root: str) -> None:
        self.options, self.root = options, root
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_address(self, node: int, port: int) -> str:
        return f"{self.options.network}.{node}:{port}"

    def pin_command(self, index: int, command: list[str]) -> list[str]:
        """Give node index, or the load generator at index 0, its quarter of --cores."""
        cores = self.options.cores.split(",")
        share = len(cores) // 4
        return ["taskset", "-c", ",".join(cores[index * share:(index + 1) * share]), *command] if share else command

    def start_node(self, node: int) -> None:
        os.makedirs(f"{self.root}/{node}", exist_ok=True)
        with open(f"{self.root}/{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(self.pin_command(node, [
                self.options.binary, "serve", "--node-id", str(node), "--rack", f"rack-{node}", "--data-dir", f"{self.root}/{node}",
                "--seeds", ",".join(self.get_address(seed, 9093) for seed in NODES), "--kafka-addr", self.get_address(node, 9092),
                "--peer-addr", self.get_address(node, 9093), "--http-addr", self.get_address(node, 9094)]), stderr=log)

    def stop_node(self, node: int, is_graceful: bool = False) -> None:
        process = self.processes.pop(node)
        process.terminate() if is_graceful else process.kill()
        process.wait()

    def fetch_page(self, node: int, path: str) -> str | None:
        assert self.processes[node].poll() is None, f"node {node} has exited: {Path(f'{self.root}/{node}.log').read_text()[-1000:]}"
        try:
            return str(OPENER.open(f"http://{self.get_address(node, 9094)}{path}", timeout=30).read(), "utf-8")
        except OSError:
            return None

    def list_leaders(self, node: int) -> list[int]:
        """Return the leader of each group from a Kafka Metadata v0 response, which the event loop does not build."""
        request = struct.pack(">hhihi", 3, 0, 0, 0, 0)
        with socket.create_connection((f"{self.options.network}.{node}", 9092)) as connection, connection.makefile("rb") as reader:
            connection.sendall(struct.pack(">i", len(request)) + request)
            response = reader.read(int.from_bytes(reader.read(4), "big"))
        fields, leaders = io.BytesIO(response[4:]), []

        def read_integer(size: int) -> int:
            return int.from_bytes(fields.read(size), "big", signed=True)
        for _ in range(read_integer(4)):
            fields.read(4)
            fields.read(read_integer(2) + 4)
        for _ in range(read_integer(4)):
            fields.read(2)
            fields.read(read_integer(2))
            for _ in range(read_integer(4)):
                fields.read(6)
                leaders.append(read_integer(4))
                fields.read(4 * read_integer(4))
                fields.read(4 * read_integer(4))
        return leaders

    def are_ready(self, nodes: Iterable[int] = NODES, path: str = "/readyz") -> bool:
        return all(self.fetch_page(node, path) is not None for node in nodes)

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.options.binary, *arguments, "--server", self.get_address(1, 9094)], check=True, stdout=subprocess.DEVNULL)

    def measure_cpu_percent(self, seconds: float) -> list[float]:
        def read_ticks() -> list[int]:
            return [sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) for process in self.processes.values()]
        before = read_ticks()
        time.sleep(seconds)
        return [round(100 * (end - start) / os.sysconf("SC_CLK_TCK") / seconds, 1) for start, end in zip(before, read_ticks())]


def wait_until(condition: Callable[[], bool], timeout: float = 90) -> float:
    start = time.time()
    while not condition():
        assert time.time() - start < timeout, f"the condition is still false after {timeout} s"
        time.sleep(0.1)
    return round(time.time() - start, 2)


def measure_cluster(cluster: Cluster, options: argparse.Namespace) -> dict[str, object]:
    for node in NODES:
        cluster.start_node(node)
    wait_until(lambda: cluster.are_ready(path="/healthz"))
    cluster.run_command("cluster", "init")
    wait_until(cluster.are_ready)
    start = time.time()
    for first in range(0, options.groups, options.topic_groups):
        cluster.run_command("topic", "create", f"idle-{first}" if first else "events", "--policy", "delete",
                            "--groups", str(min(options.topic_groups, options.groups - first)))
    wait_until(cluster.are_ready)
    result: dict[str, object] = {"groups": options.groups, "creation_s": round(time.time() - start, 1)}
    time.sleep(4)
    result["idle_cpu"] = cluster.measure_cpu_percent(options.idle_seconds)
    phase, log = options.phase_seconds, os.open(f"{cluster.root}/bench.log", os.O_WRONLY | os.O_CREAT)
    bench = subprocess.Popen(cluster.pin_command(0, [
        options.binary, "bench", "events", "--json", "--brokers", ",".join(cluster.get_address(node, 9092) for node in NODES),
        "--rate", str(options.rate), "--skew", str(options.skew), "--keys", "100000", "--producers", "8", "--clients", "8",
        "--window", f"{options.window_seconds}s", "--tail-consumers", str(options.tail_consumers), "--duration", f"{options.steady_seconds + 2 * phase}s"]),
        stdout=subprocess.PIPE, stderr=log)
    try:
        time.sleep(1)
        result["load_cpu"] = cluster.measure_cpu_percent(options.steady_seconds)
        result["rss_mib"] = int(Path(f"/proc/{cluster.processes[1].pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        start = time.time()
        cluster.stop_node(3, options.graceful)
        wait_until(lambda: set(cluster.list_leaders(1)) <= {1, 2})
        result["failover_s"] = round(time.time() - start, 2)
        time.sleep(max(0, start + phase - time.time()))
        print(result, file=sys.stderr)
        cluster.start_node(3)
        result["ready_s"] = wait_until(lambda: cluster.are_ready([3]))
        output = bench.communicate()[0]
        assert output, f"after {result}, bench printed no result: " + Path(f"{cluster.root}/bench.log").read_text()[-1000:]
        report = json.loads(output)
    finally:
        bench.kill()
        os.close(log)
    result["p99_ms"] = [window["p99_ms"] for window in report["series"][0]["windows"]]
    if options.tail_consumers:
        result["delivery_p99_ms"] = [window["p99_ms"] for window in report["delivery"]["windows"]]
    result["is_verified"] = bench.returncode == 0
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--groups", type=int, default=20000)
    parser.add_argument("--topic-groups", type=int, default=1000, help="per topic; only the first topic gets appends")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--skew", type=float, default=0)
    parser.add_argument("--tail-consumers", type=int, default=0)
    parser.add_argument("--window-seconds", type=int, default=5)
    parser.add_argument("--idle-seconds", type=int, default=10)
    parser.add_argument("--steady-seconds", type=int, default=40, help="of load before the stop; the flush begins after 30")
    parser.add_argument("--phase-seconds", type=int, default=10, help="of load after the stop, and again after the restart")
    parser.add_argument("--graceful", action="store_true", help="stop the node with SIGTERM")
    parser.add_argument("--network", default="127.0.63", help="the first three bytes of the nodes' loopback addresses")
    parser.add_argument("--cores", default="", help="comma-separated; a quarter each for the load generator and the nodes")
    parser.add_argument("--directory", help="for the data")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # stops the nodes
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        cluster = Cluster(options, root)
        try:
            print(json.dumps(measure_cluster(cluster, options), separators=(",", ":")))
        finally:
            for node in list(cluster.processes):
                cluster.stop_node(node)


if __name__ == "__main__":
    main()
