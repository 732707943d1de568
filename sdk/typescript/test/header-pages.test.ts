import assert from "node:assert/strict";
import { test } from "node:test";
import { Endpoint } from "../src/transport/endpoint.js";
import { TrustState } from "../src/trust/state.js";
import { Verifier } from "../src/failover/verifier.js";
import { genesis, validChain } from "./support/chain.js";
import { expectFailure } from "./support/known-bug.js";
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

test("known bug: one lost request fails all queued pages", async (context) => {
  const url = await startMockNode(context, validChain, { intercept: ({ searchParams }) => searchParams.get("from") === "1" });
  const endpoint = new Endpoint(url, 200);
  const getJson = context.mock.method(endpoint, "getJson");
  const trust = new TrustState(genesis, undefined, {
    maxCheckpointAgeMs: Infinity,
    trustExpiredCheckpoint: false,
    now: Date.now,
  });
  const { headerPages } = new Verifier(trust, 100, [endpoint]);
  await Promise.allSettled(
    [1, 2, 3].map((round) => headerPages.fetchPage({ endpoint, signal: undefined }, () => [round, round])),
  );
  expectFailure(context, "CL261", getJson.mock.callCount() === 1 ? "two pages fail without a request" : undefined);
});
