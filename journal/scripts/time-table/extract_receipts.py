#!/usr/bin/env python3
"""Copy what print_table.py needs from a host's clients.record, which can be large, to receipts.json.gz. It needs the zstd command.

Usage: extract_receipts.py HOST_OUTPUT_DIRECTORY
"""
import base64
import gzip
import json
import subprocess
import sys
from pathlib import Path


def decompress(data: bytes) -> bytes:
    return subprocess.run(["zstd", "-dc"], input=data, stdout=subprocess.PIPE, check=True).stdout


def main() -> None:
    directory = Path(sys.argv[1])
    setup, *events = map(json.loads, decompress((directory / "clients.record").read_bytes()).splitlines())
    node_ids = {node["name"]: node_id for node_id, node in enumerate(setup["nodes"])}
    texts: list[str] = [""]
    receipts: list[tuple[int, int, float]] = []
    price_heights: dict[int, int] = {}
    for event in events:
        if "large_text" in event:
            texts.append(decompress(base64.b64decode(event["large_text"])).decode() if event["kind"] == "numbered" else "")
        texts += event.get("texts", [])
        if event["kind"] == "receipt" and "body" in event and "client" not in event:
            at_ms = event["received_ms"] + (event.get("received_fraction_ns", 0) + event.get("verification_ns", 0)) / 1e6
            receipts.append((node_ids[event["node"]], json.loads(texts[event["body"]])["round"], at_ms))
        elif event["kind"] == "numbered" and event.get("status") == 200:
            header = json.loads(texts[event["body"]])
            price_heights[header["round"]] = header["height"]
    with gzip.open(directory / "receipts.json.gz", "wt") as output:
        json.dump({"receipts": receipts, "price_heights": price_heights}, output)


if __name__ == "__main__":
    main()
