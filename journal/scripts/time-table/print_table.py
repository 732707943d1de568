#!/usr/bin/env python3
"""Print where a round's time goes, and why the slowest rounds were slow, from the outputs of run-host.sh on a wan5 network.

Usage: print_table.py HOST_OUTPUT_DIRECTORY...
A validator counts in a round if it committed, and was not paused or down from 3 s before the round until it served the round.
Slow links and Byzantine members count. Times are ms after the round's due time.
"""
import collections
import itertools
import statistics
import sys
from collections.abc import Iterable
from pathlib import Path

from lab_run import COUNTERS, LabRun

ROUND_TRIPS_MS = [[2, 65, 85, 150, 215], [65, 2, 145, 100, 170], [85, 145, 2, 225, 160], [150, 100, 225, 2, 70], [215, 170, 160, 70, 2]]
STEP_PHASES = {("seal", "entry"): "commit sent", ("seal", "freeze"): "commits frozen", ("seal", "notarization"): "seal notarized",
               ("price", "entry"): "reveal sent", ("seal", "decision"): "seal final", ("price", "freeze"): "reveals frozen",
               ("price", "decision"): "price decided"}
PHASES = [*STEP_PHASES.values(), "client verified"]
# Each wait ends with its phase, and begins with that of the previous wait.
WAITS = {"ticks and sample": "commit sent", "commits": "commits frozen", "seal votes": "reveal sent", "reveals": "reveals frozen",
         "price votes": "price decided", "store and client": "client verified"}
FIRST_ROUND = 4
SLOW_ROUND_COUNT = 6
LINK_BYTES_PER_MS = 12_500
# An entry that leaves this long after the median one is late.
LATE_MS = 50


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else float("nan")


def format_percentiles(values: Iterable[float], *fractions: float) -> str:
    ordered = sorted(values)
    return " / ".join(f"{get_percentile(ordered, fraction):.0f}" for fraction in fractions)


class Round:
    def __init__(self, run: LabRun, number: int) -> None:
        self.run, self.number, self.due_ms = run, number, number * run.period_ms
        self.times: dict[str, dict[int, float]] = {phase: {} for phase in PHASES}
        self.freezes: dict[str, collections.Counter[str]] = {}
        self.failed_views: dict[str, int] = {}
        for name, height in (("seal", run.price_heights[number] - 1), ("price", run.price_heights[number])):
            steps = run.steps[height]
            for step in steps:
                if phase := STEP_PHASES.get((name, step["kind"])):
                    self.times[phase].setdefault(step["node"], run.get_time(step) - self.due_ms)
            self.freezes[name] = collections.Counter(step["detail"] for step in steps if step["kind"] == "freeze")
            nullifications = collections.Counter(step["node"] for step in steps if step["kind"] == "nullification")
            self.failed_views[name] = max(nullifications.values(), default=0)
        self.times["client verified"] = {node: at_ms - self.due_ms for node, at_ms in run.verified_ms[number].items()}
        self.nodes = [node for node, age in self.times["client verified"].items()
                      if node in self.times["commit sent"] and not run.has_outage(node, self.due_ms - 3000, self.due_ms + age)]

    def list_times(self, phase: str) -> list[float]:
        return [self.times[phase][node] for node in self.nodes if node in self.times[phase]]

    def get_median(self, phase: str) -> float:
        return get_percentile(self.list_times(phase), 0.5)

    def measure_waits(self) -> dict[str, float]:
        ends = [0.0, *map(self.get_median, WAITS.values())]
        return {wait: end - begin for wait, (begin, end) in zip(WAITS, itertools.pairwise(ends))}

    def explain_delay(self, node: int, phase: str) -> tuple[str, str]:
        """Return the cause that the host of node shows for its delay behind the median node in phase, and the figures."""
        end_ms, median_ms = self.times[phase][node], self.get_median(phase)
        interval = (self.due_ms + median_ms - 100, self.due_ms + end_ms)
        usage = self.run.measure_usage(node, *interval)
        figures = f"node {node} at {end_ms:.0f} ({end_ms - median_ms:+.0f}; " + ", ".join(f"{k} {v:.0f}" for k, v in usage.items()) + ")"
        if end_ms - median_ms < LATE_MS:
            return "on time", figures
        if self.run.has_outage(node, interval[0] - 1000, interval[1]):
            return "injected fault", figures
        # Steal also makes threads runnable and disks busy, so it comes first. It is summed over two cores.
        causes = {"steal": usage["steal"] / 1.5, "CPU": max(usage["running"], usage["runnable"]) - 20, "disk": usage["disk"]}
        return next((cause for cause, lost_ms in causes.items() if lost_ms > (end_ms - median_ms) / 2), "messages"), figures

    def list_last_senders(self, phase: str) -> list[int]:
        """Return the members by the time at which their entry of phase can reach the median region, latest first."""
        sent_ms = self.times[phase]
        return sorted(sent_ms, key=lambda node: -sent_ms[node] - statistics.median(ROUND_TRIPS_MS[node % 5]) / 2)

    def get_last_client(self) -> int:
        return max(self.nodes, key=self.times["client verified"].__getitem__)


def print_phases(rounds: list[Round]) -> None:
    ages = [age for current in rounds for age in current.list_times("client verified")]
    print("price age p50 / p90 / p99 / max:", format_percentiles(ages, 0.5, 0.9, 0.99, 1))
    print("phase: half / 90% / last of the nodes, in the median round | in the slowest 5% of the rounds")
    for phase in PHASES:
        rows = [[get_percentile(times, share) for share in (0.5, 0.9, 1)] for current in rounds if (times := current.list_times(phase))]
        columns = [" / ".join(format_percentiles(column, fraction) for column in zip(*rows)) for fraction in (0.5, 0.95)]
        print(f"  {phase:16} {columns[0]:22} | {columns[1]}")
    for height in ("seal", "price"):
        print(f"{height} freezes:", dict(sum((current.freezes[height] for current in rounds), collections.Counter()).most_common()),
              "rounds by failed views:", dict(sorted(collections.Counter(current.failed_views[height] for current in rounds).items())))


def print_usage(run: LabRun, rounds: list[Round]) -> None:
    totals: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    case_count = 0
    for current in rounds:
        limit_ms = get_percentile(current.list_times("client verified"), 0.9)
        for node in current.nodes:
            case_count, begin_ms = case_count + 1, 0.0
            for wait, phase in WAITS.items():
                end_ms = max(begin_ms, min(limit_ms, current.times[phase].get(node, begin_ms)))
                usage = run.measure_usage(node, current.due_ms + begin_ms, current.due_ms + end_ms) | {"elapsed": end_ms - begin_ms}
                for name, value in usage.items():
                    totals[wait][name] += value
                    totals["total"][name] += value
                begin_ms = end_ms
    names = ["elapsed", *COUNTERS]
    print("mean ms per node and round until 90% had verified, by what the node waited for:", ", ".join(names))
    for wait in [*WAITS, "total"]:
        print(f"  {wait:18}", *(f"{totals[wait][name] / case_count:7.1f}" for name in names))
    print("  share of elapsed: ", ", ".join(f"{name} {totals['total'][name] / totals['total']['elapsed']:.0%}" for name in COUNTERS[:5]))

    usages = collections.defaultdict(list)
    for event in run.events["usage"]:
        usages[event["node"], event["pid"]].append(event)
    sent_bytes = [after["sent_bytes"] - before["sent_bytes"] for events in usages.values() for before, after in itertools.pairwise(events)
                  if before["at_ns"] / 1e6 > FIRST_ROUND * run.period_ms]
    print("sending per node and period at 100 Mbit/s, p50 / p99 / max ms:",
          format_percentiles((count / LINK_BYTES_PER_MS for count in sent_bytes), 0.5, 0.99, 1))
    begin_ms, end_ms = rounds[0].due_ms, rounds[-1].due_ms
    steal = {node: 100 * run.measure_usage(node, begin_ms, end_ms)["steal"] / max(1, end_ms - begin_ms) for node in run.samples}
    print("steal per host in % of one core, p50 / p90 / max:", format_percentiles(steal.values(), 0.5, 0.9, 1),
          "worst:", {node: round(steal[node]) for node in sorted(steal, key=steal.__getitem__)[:-6:-1]})


def print_causes(rounds: list[Round]) -> None:
    by_age = sorted(rounds, key=lambda current: -current.get_median("client verified"))
    for title, selected in (("all rounds", rounds), ("the slowest tenth", by_age[:max(1, len(rounds) // 10)])):
        waits = [current.measure_waits() for current in selected]
        print(f"{title}: median wait for", ", ".join(f"{wait} {format_percentiles((row[wait] for row in waits), 0.5)}" for wait in WAITS))
        for phase in ("commit sent", "reveal sent", "client verified"):
            is_client = phase == "client verified"
            nodes = [current.get_last_client() if is_client else current.list_last_senders(phase)[0] for current in selected]
            causes = collections.Counter(current.explain_delay(node, phase)[0] for current, node in zip(selected, nodes))
            print(f"  last in '{phase}': causes {dict(causes.most_common())}; (node, rounds) {collections.Counter(nodes).most_common(4)}")
    decided_ms = {current.number: current.due_ms + current.get_median("price decided") for current in rounds}
    for current in by_age[:SLOW_ROUND_COUNT]:
        print(f"slow round {current.number}: clients", format_percentiles(current.list_times("client verified"), 0.5, 0.9, 1),
              f"; parent decided at {decided_ms.get(current.number - 1, float('nan')) - current.due_ms:.0f}; waits:",
              ", ".join(f"{wait} {wait_ms:.0f}" for wait, wait_ms in current.measure_waits().items()))
        for height, phase in (("seal", "commit sent"), ("price", "reveal sent")):
            print(f"  {height}: {current.failed_views[height]} failed views, froze {dict(current.freezes[height])},",
                  f"{len(current.times[phase])} entries; last:",
                  "; ".join(": ".join(current.explain_delay(node, phase)) for node in current.list_last_senders(phase)[:2]))
        print("  last client:", ": ".join(current.explain_delay(current.get_last_client(), "client verified")))
    print("median age by round:", *(f"{current.number}:{current.get_median('client verified'):.0f}" for current in rounds))


def main() -> None:
    run = LabRun([Path(name) for name in sys.argv[1:]])
    rounds = [Round(run, number) for number in sorted(run.price_heights) if FIRST_ROUND <= number <= run.round_count]
    rounds = [current for current in rounds if current.nodes and current.times["reveal sent"]]
    failed_count = sum(any(current.failed_views.values()) for current in rounds)
    print(f"{len(rounds)} rounds of {run.period_ms} ms; {failed_count} had a failed view;",
          f"largest clock offset {max(map(abs, run.offsets.values()), default=0):.0f} ms")
    print_phases(rounds)
    print_usage(run, rounds)
    print_causes(rounds)


if __name__ == "__main__":
    main()
