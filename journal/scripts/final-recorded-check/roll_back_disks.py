#!/usr/bin/env python3
"""Turns the schedule's `replacement` into a rollback. Runs beside `oracle-check host`, with the same directories and index.

Usage: roll_back_disks.py DEPLOYMENT_DIRECTORY DATA_DIRECTORY OUTPUT_DIRECTORY HOST_INDEX
It copies each data directory during the host's last earlier crash, and restores the copy during the replacement.
"""
import json
import shutil
import sys
import time
from pathlib import Path

# The time that the host gets to kill its nodes.
STOP_DELAY_MS = 1000

deployment_directory, data_directory, output_directory = map(Path, sys.argv[1:4])
host_index = int(sys.argv[4])
deployment = json.loads((deployment_directory / "deployment.json").read_text())
host_name = deployment["hosts"][host_index]["name"]
faults = [fault for fault in deployment["faults"] if host_index in (fault["hosts"] or [])]
homes = [data_directory / f"{host_name}-{network}" for network in deployment["networks"]]


def wait_until_stopped(fault):
    time.sleep((deployment["genesis_time_ms"] + fault["begin_ms"] + STOP_DELAY_MS) / 1000 - time.time())


for replacement in (fault for fault in faults if fault["kind"] == "replacement"):
    wait_until_stopped([fault for fault in faults if fault["kind"] == "crash" and fault["end_ms"] < replacement["begin_ms"]][-1])
    for home in homes:
        shutil.copytree(home / "data", home / "snapshot")
    wait_until_stopped(replacement)
    for home in homes:
        (home / "data").rename(home / "discarded")
        (home / "snapshot").rename(home / "data")
    begin_ms, end_ms = (deployment["genesis_time_ms"] + replacement[key] for key in ("begin_ms", "end_ms"))
    entry = {"fault": replacement["name"], "begin_ms": [begin_ms, int(1000 * time.time())], "end_ms": [end_ms, end_ms + STOP_DELAY_MS]}
    (output_directory / f"{host_name}-rollback-faults.jsonl").write_text(json.dumps(entry) + "\n")
