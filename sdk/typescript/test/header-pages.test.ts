import assert from "node:assert/strict";
import { test } from "node:test";
import { Endpoint } from "../src/endpoint.js";
import { TrustState } from "../src/trust.js";
import { Verifier } from "../src/verifier.js";
import { genesis, validChain } from "./support/chain.js";
import { startMockNode } from "./support/mock-node.js";

test("a hung endpoint fails all queued pages with one timeout", async (context) => {
  const endpoint = new Endpoint(await startMockNode(context, validChain, { intercept: () => true }), 200);
  const getJson = context.mock.method(endpoint, "getJson");
  const trust = new TrustState(genesis, undefined, {
    maxCheckpointAgeMs: Infinity,
    trustExpiredCheckpoint: false,
    now: Date.now,
  });
  const { headerPages } = new Verifier(trust, 100, [endpoint]);
  const pages = [1, 2, 3].map((round) => headerPages.fetchPage({ endpoint, signal: undefined }, () => [round, round]));
  await Promise.all(pages.map((page) => assert.rejects(page, { code: "unavailable" })));
  assert.equal(getJson.mock.callCount(), 1);
});
