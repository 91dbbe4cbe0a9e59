#!/usr/bin/env python3
"""Measure many local nodes: formation, the creation of groups, idle time, a verified load, and a rack's SIGKILL and restart."""
import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.dont_write_bytecode = True
from run import Cluster


class LargeCluster(Cluster):
    def get_rack(self, node: int) -> int:
        return (node - 1) % int(self.options.racks)

    def start_node(self, node: int) -> None:
        os.makedirs(f"{self.root}/{node}", exist_ok=True)
        with open(f"{self.root}/{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen([
                self.options.binary, "serve", "--node-id", str(node), "--rack", f"rack-{self.get_rack(node)}",
                "--data-dir", f"{self.root}/{node}", "--seeds", ",".join(self.get_address(seed, 9093) for seed in (1, 2, 3)),
                "--kafka-addr", self.get_address(node, 9092), "--peer-addr", self.get_address(node, 9093),
                "--http-addr", self.get_address(node, 9094), "--memory-limit", self.options.memory_limit],
                stderr=log, env=os.environ | {"GOMAXPROCS": str(self.options.threads)})

    def stop_nodes(self, nodes: list[int]) -> None:
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.stop_node(node)

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.options.binary, *arguments, "--server", self.get_address(1, 9094)], check=False, capture_output=True, text=True)

    def is_healthy(self) -> bool:
        return self.try_command("cluster", "status").returncode == 0 and self.are_ready(list(self.processes))

    def read_cpu_seconds(self) -> dict[int, float]:
        """Return the CPU time of each node by its process ID."""
        return {process.pid: sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
                for process in self.processes.values()}

    def read_rss_gib(self) -> float:
        page_count = sum(int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) for process in self.processes.values())
        return page_count * os.sysconf("SC_PAGE_SIZE") / 2**30

    def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if (rss_gib := self.read_rss_gib()) > self.options.max_rss_gib:
                sys.exit(f"the nodes' RSS of {rss_gib:.0f} GiB exceeds --max-rss-gib")
            time.sleep(0.5)

    def wait_for_phase_end(self) -> None:
        end = time.time() + self.options.phase_seconds
        self.wait_until(lambda: time.time() >= end)

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """Print the duration, the CPU time of all nodes and their final RSS, also for a phase that fails."""
        start, before = time.time(), self.read_cpu_seconds()
        try:
            yield
        finally:
            cpu_seconds = sum(seconds - before.get(pid, 0) for pid, seconds in self.read_cpu_seconds().items())
            print(f"{name}: {time.time() - start:.1f} s, {cpu_seconds:.1f} CPU s, RSS {self.read_rss_gib():.1f} GiB", flush=True)


def create_topic(cluster: LargeCluster, name: str, group_count: int) -> None:
    """A creation that times out may still take effect, so only the topic's existence counts."""
    result = cluster.try_command("topic", "create", name, "--policy", "delete", "--groups", str(group_count))
    if result.returncode:
        print("topic create failed:", result.stderr.strip()[:200])
    cluster.wait_until(lambda: cluster.fetch_page(1, f"/v1/admin/topics/{name}") is not None and cluster.is_healthy())


def restart_rack_under_load(cluster: LargeCluster, options: argparse.Namespace) -> bool:
    """Return whether the load generator verified every acknowledged record."""
    rack = [node for node in cluster.processes if cluster.get_rack(node) == options.racks - 1]
    with open(f"{cluster.root}/bench.log", "w") as log:
        bench = subprocess.Popen([
            options.binary, "bench", "events", "--json", "--brokers", cluster.get_address(1, 9092), "--rate", str(options.rate),
            "--producers", "8", "--clients", "8", "--duration", "1h"], stdout=subprocess.PIPE, stderr=log)
    try:
        with cluster.measure_phase("load"):
            cluster.wait_for_phase_end()
        with cluster.measure_phase("failover"):
            cluster.stop_nodes(rack)
            cluster.wait_until(lambda: set(cluster.list_leaders(1)) <= set(cluster.processes))
        with cluster.measure_phase("outage"):
            cluster.wait_for_phase_end()
        with cluster.measure_phase("return"):
            for node in rack:
                cluster.start_node(node)
            cluster.wait_until(lambda: cluster.are_ready(rack) and cluster.is_healthy())
        with cluster.measure_phase("after return"):
            cluster.wait_for_phase_end()
        bench.send_signal(signal.SIGINT)  # ends the load and starts the verification
        output = bench.communicate()[0]
    finally:
        bench.kill()
    if not output:
        sys.exit("bench printed no result: " + Path(f"{cluster.root}/bench.log").read_text()[-500:])
    report = json.loads(output)
    print("p99 ms per window:", [window["p99_ms"] for window in report["series"][0]["windows"]])
    print("verification:", json.dumps(report.get("verification")))
    return bench.returncode == 0


def measure_cluster(cluster: LargeCluster, options: argparse.Namespace) -> bool:
    nodes = range(1, options.nodes + 1)
    with cluster.measure_phase("formation"):
        for node in nodes:
            cluster.start_node(node)
        cluster.wait_until(lambda: cluster.are_ready(nodes, "/healthz"))
        cluster.run_command("cluster", "init")
        cluster.wait_until(cluster.is_healthy)
    with cluster.measure_phase("creation"):
        create_topic(cluster, "events", options.loaded_groups)
        create_topic(cluster, "idle", options.groups - options.loaded_groups)
    with cluster.measure_phase("after creation"):
        cluster.wait_for_phase_end()
    with cluster.measure_phase("idle"):
        cluster.wait_for_phase_end()
    return restart_rack_under_load(cluster, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=200, help="at most 254")
    parser.add_argument("--racks", type=int, default=3, help="at least 3; the last one is killed")
    parser.add_argument("--groups", type=int, default=50000, help="of both topics")
    parser.add_argument("--loaded-groups", type=int, default=2000, help="of the topic that gets appends")
    parser.add_argument("--rate", type=int, default=2000, help="appends per second")
    parser.add_argument("--phase-seconds", type=int, default=10, help="of each phase that waits for no condition")
    parser.add_argument("--threads", type=int, default=2, help="GOMAXPROCS of each node")
    parser.add_argument("--memory-limit", default="512MiB", help="of each node")
    parser.add_argument("--max-rss-gib", type=int, default=90, help="of all nodes; the run fails above it")
    parser.add_argument("--timeout", type=int, default=600, help="of the whole run, in seconds")
    parser.add_argument("--network", default="127.0.64", help="the first three bytes of the nodes' loopback addresses")
    parser.add_argument("--directory", help="for the data")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # stops the nodes
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"the run exceeded --timeout of {options.timeout} s"))
    signal.alarm(options.timeout)
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        cluster = LargeCluster(options, root)
        try:
            sys.exit(0 if measure_cluster(cluster, options) else 1)
        finally:
            signal.alarm(0)
            cluster.stop_nodes(list(cluster.processes))


if __name__ == "__main__":
    main()
