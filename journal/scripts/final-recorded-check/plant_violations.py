#!/usr/bin/env python3
"""Copies a decompressed record of `oracle-check` from standard input to standard output, with one wrong answer.

Usage: zstd -dc RECORD | plant_violations.py price|stream|history|stale | zstd > ALTERED_RECORD
"""
import json
import re
import sys

# The alteration applies to the first matching event after this many, so that it follows the launch.
SKIPPED_EVENT_COUNT = 2000


def alter_event(kind, event):
    """Return the events that replace event, or None if it does not match kind."""
    if event.get("status") != 200:
        return None
    texts = event.get("texts", [""])
    if kind == "price" and event["kind"] == "latest" and event["node"].startswith("gateway") and '"price":"' in texts[0]:
        return [{**event, "texts": [re.sub('"price":"', '"price":"1', texts[0], count=1), *texts[1:]]}]
    if kind == "stream" and event["kind"] == "stream" and event["node"].startswith("gateway") and "body" in event and "texts" not in event:
        return [event, {**event, "round": event.get("round", 0) + 1}]
    if kind == "history" and event["kind"] == "history" and event.get("round") == 1 and "texts" not in event:
        return []
    if kind == "stale" and event["kind"] == "latest" and event["node"].startswith("gateway") and not event.get("stale"):
        return [{**event, "sent_ms": event["sent_ms"] + 100000, "received_ms": event["received_ms"] + 100000}]
    return None


is_planted = False
for index, line in enumerate(sys.stdin):
    events = None if is_planted or index <= SKIPPED_EVENT_COUNT else alter_event(sys.argv[1], json.loads(line))
    is_planted |= events is not None
    sys.stdout.write(line if events is None else "".join(json.dumps(event) + "\n" for event in events))
sys.exit(0 if is_planted else f"no event matches {sys.argv[1]}")
