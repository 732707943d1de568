import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { RequestPriority } from "../src/transport/priority.js";
import { type Signal, TimeoutError } from "../src/util/cancellation.js";

test("a range that is preempted just before its timeout fails with that timeout", async () => {
  const priority = new RequestPriority(0);
  const [caller, timeout] = [new AbortController(), new TimeoutError("timeout")];
  const send = async (signal: Signal) => {
    assert.ok(signal);
    await once(signal, "abort");
    caller.abort(timeout);
    signal.throwIfAborted();
  };
  const ranges = Promise.allSettled([priority.runRange(caller.signal, send), priority.runRange(caller.signal, send)]);
  const failure = { status: "rejected", reason: timeout };
  assert.deepEqual(await priority.prioritizeRequest(ranges), [failure, failure]);
});
