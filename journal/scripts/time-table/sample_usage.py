#!/usr/bin/env python3
"""Sample the resource use of a host and of its first lab node, until `oracle-lab host` exits.

Usage: sample_usage.py LAB_DATA_DIRECTORY OUTPUT_FILE LAB_HOST_PID
Each row has the ms since the genesis time, and then these cumulative counters: the ms in which the node's threads ran, and waited for
a core; the ms in which the busiest disk was busy; the host's steal ms and busy ms, summed over its cores; and its TCP retransmissions.
"""
import gzip
import json
import os
import re
import sys
import time
from pathlib import Path

INTERVAL_S = 0.04
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
DISK_BUSY_PATTERN = re.compile(r" (?:vd|sd|loop|nvme|dm-)\S*(?: \d+){9} (\d+)")


def read_text(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return file.read().decode()


def is_running(pid: int) -> bool:
    try:
        return read_text(f"/proc/{pid}/stat").rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def read_thread_times(pid: int) -> dict[str, list[int]]:
    """Return the running and runnable ns of each thread of pid, or nothing if it has exited."""
    try:
        threads = os.listdir(f"/proc/{pid}/task")
        return {thread: [int(field) for field in read_text(f"/proc/{pid}/task/{thread}/schedstat").split()[:2]] for thread in threads}
    except OSError:
        return {}


def read_host_counters() -> list[int]:
    user, nice, system, _, _, irq, softirq, steal = map(int, read_text("/proc/stat").split(maxsplit=9)[1:9])
    names, values = (line.split() for line in read_text("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    return [max(map(int, DISK_BUSY_PATTERN.findall(read_text("/proc/diskstats"))), default=0), steal * TICK_MS,
            (user + nice + system + irq + softirq) * TICK_MS, int(values[names.index("RetransSegs")])]


def find_child(home_directory: str) -> int:
    """Return the PID of the process that runs the node in home_directory, or 0."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if home_directory in read_text(f"/proc/{pid}/cmdline").split("\0"):
                return int(pid)
        except OSError:
            continue
    return 0


def main() -> None:
    manifest_path, host_pid = Path(sys.argv[1]) / "manifest.json", int(sys.argv[3])
    while not manifest_path.exists():
        if not is_running(host_pid):
            return
        time.sleep(0.5)
    manifest = json.loads(manifest_path.read_text())
    node = next(node for node in manifest["nodes"] if node["pid"])
    pid, thread_times = node["pid"], {}
    with gzip.open(sys.argv[2], "wt") as output:
        while is_running(host_pid):
            current = read_thread_times(pid)
            if not current:
                pid = find_child(node["home_directory"])
            thread_times.update(current)
            node_ms = [sum(times[column] for times in thread_times.values()) / 1e6 for column in (0, 1)]
            at_ms = time.time() * 1000 - manifest["genesis_time_ms"]
            print(f"{at_ms:.0f} {node_ms[0]:.1f} {node_ms[1]:.1f}", *read_host_counters(), file=output)
            time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
