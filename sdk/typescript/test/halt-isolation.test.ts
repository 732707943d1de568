import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { StaleError } from "../src/index.js";
import { firstCommittee, round1, signRound } from "./support/chain.js";
import { createClient, startMockNode, startServer } from "./support/mock-node.js";

// The shared request has the honest endpoint's stale round, and waits for the hung endpoint when the halt ends.
test("a hung endpoint does not prolong a halt", { timeout: 20_000 }, async (context) => {
  const rounds = [round1];
  const endpoints = [await startMockNode(context, rounds), await startServer(context, () => undefined)];
  const events = new EventEmitter();
  const { client } = createClient(endpoints, {
    hedgeDelayMs: 500,
    requestTimeoutMs: 3_600_000,
    onEndpointError: (_, error) => events.emit("failure", error),
  });
  const firstRead = client.getLatestRound({ signal: context.signal });
  assert.ok((await once(events, "failure"))[0] instanceof StaleError);

  rounds.push(signRound(round1, 8, firstCommittee));
  assert.equal((await client.getLatestRound({ signal: context.signal })).round, 8);
  assert.equal((await firstRead).round, 8);
});
