#!/usr/bin/env python3
"""Print the least price age of 120 members with weights zipf:0.8 on wan5, with no time for computing, disks or sending."""
from print_table import ROUND_TRIPS_MS

MEMBERS = [node for node in range(120) if node not in (17, 58, 99)]
TOTAL_WEIGHT = sum((node + 1) ** -0.8 for node in range(120))
REGION_WEIGHTS = [sum((node + 1) ** -0.8 for node in MEMBERS if node % 5 == region) / TOTAL_WEIGHT for region in range(5)]


def broadcast(sent_ms: list[float], needs_all: bool) -> list[float]:
    """Return when each region has the messages of all regions, or of a quorum."""
    received_ms = []
    for round_trips_ms in ROUND_TRIPS_MS:
        arrivals = sorted((sent + round_trip / 2, weight) for sent, round_trip, weight in zip(sent_ms, round_trips_ms, REGION_WEIGHTS))
        quorum_index = next(index for index in range(5) if sum(weight for _, weight in arrivals[:index + 1]) > 2 / 3)
        received_ms.append(arrivals[-1 if needs_all else quorum_index][0])
    return received_ms


def main() -> None:
    paths = {"closure": [True, False, True, False], "no closure": [True, False, False, True, False],
             "no closure, and each quorum needs the farthest region": [True] * 5}
    for name, steps in paths.items():
        times_ms = [0.0] * 5
        for needs_all in steps:
            times_ms = broadcast(times_ms, needs_all)
        print(f"{name}: {min(times_ms):.0f} to {max(times_ms):.0f} ms")


if __name__ == "__main__":
    main()
