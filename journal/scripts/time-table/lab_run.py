"""Reads the outputs that run-host.sh wrote on the hosts of one run. All times are ms since the genesis time, on the median clock."""
import bisect
import collections
import gzip
import json
import re
import statistics
from pathlib import Path
from typing import Any

Event = dict[str, Any]
COUNTERS = ("running", "runnable", "disk", "steal", "host busy", "retransmissions")
# A longer exchange has waited in a queue, and half of that wait would count as an offset.
MAX_CLOCK_ROUND_TRIP_MS = 500


def solve_clock_offsets(steps: list[Event]) -> dict[int, float]:
    """Return each node's clock lead in ms, from the commits that pairs of nodes exchanged."""
    sent_ms = {(step["height"], step["node"]): step["at_ns"] / 1e6 for step in steps if step["kind"] == "entry"}
    delays = {(step["height"], int(step["detail"]), step["node"]): step["at_ns"] / 1e6 - sent_ms[step["height"], int(step["detail"])]
              for step in steps if step["kind"] == "arrival" and (step["height"], int(step["detail"])) in sent_ms}
    leads = collections.defaultdict(list)
    for (height, sender, receiver), delay in delays.items():
        if delay + delays.get((height, receiver, sender), float("inf")) <= MAX_CLOCK_ROUND_TRIP_MS:
            leads[receiver].append((sender, (delay - delays[height, receiver, sender]) / 2))
    offsets: dict[int, float] = collections.defaultdict(float)
    for _ in range(30):
        for node, samples in leads.items():
            if len(samples) >= 3:
                offsets[node] = statistics.median(offsets[other] + lead for other, lead in samples)
    center = statistics.median(offsets.values()) if offsets else 0
    return collections.defaultdict(float, {node: offset - center for node, offset in offsets.items()})


class LabRun:
    def __init__(self, directories: list[Path]) -> None:
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        self.samples: dict[int, list[tuple[float, ...]]] = {}
        self.price_heights: dict[int, int] = {}
        receipts = []
        for directory in directories:
            for line in gzip.open(directory / "history.jsonl.gz", "rt"):
                (kind, event), = json.loads(line).items()
                self.events[kind].append(event)
            rows = [tuple(map(float, line.split())) for line in gzip.open(directory / "usage.gz", "rt")]
            self.samples.update(dict.fromkeys(self.events["run"][-1]["nodes"], rows))
            extract = json.load(gzip.open(directory / "receipts.json.gz"))
            receipts += extract["receipts"]
            self.price_heights.update({int(number): height for number, height in extract["price_heights"].items()})

        run = self.events["run"][0]
        number, unit = re.findall(r'period = "(\d+)(m?s)"', run["scenario"])[0]
        self.period_ms = int(number) * (1 if unit == "ms" else 1000)
        self.round_count = int(re.findall(r"^rounds = (\d+)", run["scenario"], re.MULTILINE)[0])
        self.offsets = solve_clock_offsets(self.events["step"])

        self.steps: dict[int, list[Event]] = collections.defaultdict(list)
        for step in self.events["step"]:
            self.steps[step["height"]].append(step)
        self.verified_ms: dict[int, dict[int, float]] = collections.defaultdict(dict)
        for node, round_number, at_ms in receipts:
            self.verified_ms[round_number].setdefault(node, at_ms - run["genesis_time_ms"] - self.offsets[node])

        self.outages: dict[int, list[list[float]]] = collections.defaultdict(list)
        for event in sorted(self.events["process"], key=self.get_time):
            outages = self.outages[event["node"]]
            is_down = bool(outages) and outages[-1][1] == float("inf")
            if event["state"] in ("paused", "killed", "exited", "retired") and not is_down:
                outages.append([self.get_time(event), float("inf")])
            elif event["state"] in ("resumed", "started") and is_down:
                outages[-1][1] = self.get_time(event)

    def get_time(self, event: Event) -> float:
        return event["at_ns"] / 1e6 - self.offsets[event["node"]]

    def has_outage(self, node: int, begin_ms: float, end_ms: float) -> bool:
        return any(begin < end_ms and end > begin_ms for begin, end in self.outages[node])

    def measure_usage(self, node: int, begin_ms: float, end_ms: float) -> dict[str, float]:
        """Return the growth of each of COUNTERS on the host of node."""
        rows = self.samples[node]

        def interpolate(at_ms: float) -> list[float]:
            at_ms = min(max(at_ms + self.offsets[node], rows[0][0]), rows[-1][0])
            index = min(bisect.bisect(rows, (at_ms, float("inf"))), len(rows) - 1)
            fraction = (at_ms - rows[index - 1][0]) / max(1, rows[index][0] - rows[index - 1][0])
            return [before + (after - before) * fraction for before, after in zip(rows[index - 1][1:], rows[index][1:])]

        return {name: end - begin for name, begin, end in zip(COUNTERS, interpolate(begin_ms), interpolate(max(begin_ms, end_ms)))}
