import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { MAX_JSON_LENGTH } from "../src/chain/json.js";
import * as chain from "./support/chain.js";
import { createCheckpoint, createClient, sendError, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const { extendChain, firstCommittee, genesis, setClock, signRound, validChain, round1, round2, round6, round7, round8 } = chain;
const sendJson = (response: ServerResponse, value: unknown) => Boolean(response.end(JSON.stringify(value)));

const inflatedLists: [string, string][] = [
  ["numbers", `[${"0,".repeat(2_000_000)}0]`],
  ["objects", `[${"{},".repeat(1_300_000)}{}]`],
  ["nested lists", "[".repeat(2_000_000) + "]".repeat(2_000_000)],
];

for (const [name, list] of inflatedLists) {
  test(`an inflated list is rejected before it is parsed: ${name}`, async (context) => {
    for (const resource of ["rounds", "handovers", "committees", "prices"]) {
      const endpoint = await startMockNode(context, validChain, {
        intercept: ({ pathname }, response) => pathname.startsWith(`/v1/${resource}`) && Boolean(response.end(`{"a":${list}}`)),
      });
      const { client } = createClient([endpoint]);
      await assert.rejects(
        resource === "prices" ? client.getPairs() : client.getRounds(7, 2),
        /exceeds (200000 JSON values|\d+ characters)/,
      );
    }
  });
}

const expensiveValues: [string, string, RegExp][] = [
  ["distinct field names", `{${Array.from({ length: 20_000 }, (_, index) => `"a${index}":0`).join()}}`, /256 distinct field/],
  ["numeric field names", `[${'{"1000":0},'.repeat(20_000)}0]`, /starts with a digit/],
  ["two-byte characters", `"${"ж".repeat(200_000)}"`, /non-ASCII/],
  ["escapes", `"${"\\u0436".repeat(30_000)}"`, /an escape/],
];

for (const [name, value, expectedError] of expensiveValues) {
  test(`a large response that is expensive to parse is rejected: ${name}`, async (context) => {
    const endpoint = await startMockNode(context, validChain, {
      intercept: (_, response) => Boolean(response.end(`{"rounds":[${JSON.stringify(round1)}],"a":${value}}`)),
    });
    await assert.rejects(createClient([endpoint], setClock(1)).client.getRounds(1, 2), expectedError);
  });
}

test("a large response can have new fields in each of its objects", async (context) => {
  const extensions = Array.from({ length: 10_000 }, (_, index) => ({ new_field: `value: ${index}` }));
  const endpoint = await startMockNode(context, validChain, {
    intercept: (_, response) => sendJson(response, { rounds: [round1], extensions }),
  });
  assert.equal((await createClient([endpoint], setClock(1)).client.getRounds(1, 2)).length, 1);
});

test("the length limit of a response follows from its request", async (context) => {
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => {
      if (/prices|rounds/.test(pathname)) response.write(" ".repeat(100_000));
      return false;
    },
  });
  const { client } = createClient([endpoint], { checkpoint: await createCheckpoint(context, validChain) });
  assert.equal((await client.getLatestRound()).round, 8);
  await assert.rejects(client.getPrice("BTC-USD"), /exceeds \d{5} characters/);
  await assert.rejects(client.getRoundAtTime(round7.timestamp_ms, { pairs: ["BTC-USD"] }), /exceeds \d{5} characters/);
});

test("large responses of history take turns, and do not delay a large latest round", { timeout: 30_000 }, async (context) => {
  const padding = " ".repeat(1 << 20);
  let requestCount = 0;
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => {
      if (pathname.startsWith("/v1/rounds")) response.write(padding);
      if (pathname !== "/v1/rounds") return false;
      // The first two bodies never end, and the third is complete.
      requestCount++;
      return requestCount <= 2;
    },
  });
  const options = { checkpoint: await createCheckpoint(context, validChain), requestTimeoutMs: 60_000 };
  const { client } = createClient([endpoint], options);
  const controller = new AbortController();
  const hungReads = Promise.allSettled([7, 8].map((from) => client.getRounds(from, 1, { signal: controller.signal })));
  while (requestCount < 2) await setTimeout(5);
  assert.equal((await client.getLatestRound()).round, 8);

  const queuedRead = createClient([endpoint], options).client.getRounds(8, 1);
  assert.equal(await Promise.race([queuedRead, setTimeout(500, "waiting")]), "waiting");
  controller.abort();
  await hungReads;
  assert.equal((await queuedRead).length, 1);
});

test("a range whose rounds are larger than expected is read in smaller pages", async (context) => {
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ searchParams }, response) =>
      Number(searchParams.get("limit")) > 2 && sendJson(response, " ".repeat(MAX_JSON_LENGTH)),
  });
  assert.equal((await createClient([endpoint]).client.getRounds(1, 100)).length, validChain.length);
});

const historyFailures: [string, (response: ServerResponse) => boolean][] = [
  ["refused", (response) => sendError(response, 503, "overloaded")],
  ["never answered", () => true],
];

for (const [name, failRequest] of historyFailures) {
  test(
    `a client that has missed rounds reads the latest price while history is ${name}`,
    { timeout: 30_000 },
    async (context) => {
      const checkpoint = await createCheckpoint(context, [round1]);
      const endpoint = await startMockNode(context, validChain, {
        intercept: ({ pathname }, response) => pathname === "/v1/rounds" && failRequest(response),
      });
      const options = { checkpoint, hedgeDelayMs: 100, requestTimeoutMs: 60_000 };
      assert.equal((await createClient([endpoint], options).client.getPrice("BTC-USD")).value, "8");
      assert.equal((await createClient([endpoint], options).client.subscribe().next()).value.round, 8);
    },
  );
}

test("a view leaves an endpoint that claims a fork and never proves it", { timeout: 30_000 }, async (context) => {
  let checkCount = 0;
  const claimant = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => {
      if (pathname === "/v1/forks") checkCount++;
      return pathname === "/v1/forks" || sendError(response, 503, "fork");
    },
  });
  const { client } = createClient([claimant, await startMockNode(context, validChain)], {
    hedgeDelayMs: 500,
    requestTimeoutMs: 60_000,
  });
  const views = [client.openView(), client.openView()];
  for (const view of views) context.after(view.close.bind(view));
  for (const view of views) assert.equal((await view.waitForRound()).round, 8);
  assert.equal(checkCount, 1);
});

test("the requests that one stream event causes share its deadline", { timeout: 60_000 }, async (context) => {
  const honest = await startMockNode(context, validChain);
  const slow = await startMockNode(context, validChain, {
    intercept: (url, response) => {
      if (url.pathname === "/v1/stream") return false;
      void fetch(honest + url.pathname + url.search)
        .then(async (answer) => response.end(await setTimeout(3500, await answer.text())))
        .catch(() => response.destroy());
      return true;
    },
  });
  // The honest endpoint has the same timeout for its pairings, which take about 0.3 s on an idle core.
  const { client, errors } = createClient([slow, honest], { requestTimeoutMs: 5000 });
  assert.equal((await client.subscribe().next()).value.round, 8);
  assert.match(getItem(errors, 0).message, /timeout after 5000 ms/);
});

test("a slow endpoint holds back a stale answer for one timeout, not one per request", { timeout: 60_000 }, async (context) => {
  const honest = await startMockNode(context, validChain);
  let slowRequestCount = 0;
  const slow = await startMockNode(context, validChain, {
    intercept: (_, response) => {
      // After the first answer, the client asks for the round. That request would have its own timeout at 7.5 s.
      if (++slowRequestCount === 1) void setTimeout(2500).then(() => sendError(response, 404, "delisted"));
      return true;
    },
  });
  const options = { checkpoint: await createCheckpoint(context, validChain), requestTimeoutMs: 5000, ...setClock(20) };
  const { client, errors } = createClient([honest, slow], options);
  await assert.rejects(client.getPrice("BTC-USD"), { code: "stale" });
  assert.match(getItem(errors, 1).message, /no answer before/);
  assert.equal(slowRequestCount, 2);
});

test("a view skips the backlog of an endpoint that starts at an old round", async (context) => {
  const rounds = extendChain(genesis.header, firstCommittee, [[1], [2], [3], [1000]]);
  const replaying = await startMockNode(context, rounds, {
    intercept: ({ searchParams }) => {
      searchParams.set("from", "1");
      return false;
    },
    sendEvents: (events, response) => response.write(events[0]),
  });
  const view = createClient([replaying, await startMockNode(context, rounds)], setClock(1000)).client.openView();
  context.after(view.close.bind(view));
  const signal = AbortSignal.timeout(30_000);
  while ((await view.waitForRound().catch(() => undefined)) === undefined) signal.throwIfAborted();
  assert.equal(view.getLatestRound().round, 1000);
});

test("an average fails over from a lagging endpoint, and does not attribute the delay to the current one", async (context) => {
  const endpoints = [await startMockNode(context, [round1, round2]), await startMockNode(context, validChain)];
  const { client, errors } = createClient(endpoints, {
    checkpoint: await createCheckpoint(context, validChain),
  });
  assert.equal((await client.getAverage("BTC-USD", round6.timestamp_ms, round8.timestamp_ms)).value, "6.5");
  assert.deepEqual(
    errors.map(({ code }) => code),
    ["not_published"],
  );
});

test("a list of handovers is checked before its first certificate", async (context) => {
  const readWithHandovers = async (handovers: unknown[]) => {
    const endpoint = await startMockNode(context, validChain, {
      intercept: ({ pathname }, response) => pathname === "/v1/handovers" && sendJson(response, { handovers }),
    });
    return createClient([endpoint]).client.getLatestRound();
  };
  assert.equal((await readWithHandovers([round2, round6])).round, 8);
  await assert.rejects(readWithHandovers([round1]), /handovers\[0\], round 1, is not a handover/);
  await assert.rejects(readWithHandovers([round2, round2]), /handovers\[1\], round 2, is not a handover/);
  await assert.rejects(readWithHandovers(Array(257).fill(round2)), /invalid field "handovers".*256/);
});

test("a linked round of a past term cannot have a later timestamp either", async (context) => {
  const first = signRound(genesis.header, 1, firstCommittee, { header: { timestamp_ms: round8.timestamp_ms } });
  const rounds = [first, signRound(first, 2, firstCommittee, { next: chain.secondCommittee })];
  const checkpoint = await createCheckpoint(context, validChain);
  const { client } = createClient([await startMockNode(context, [...rounds, round8])], { checkpoint });
  await assert.rejects(client.getRounds(1, 2), { code: "unverifiable", message: /round 2 contradicts verified round 8/ });
});

test("an answer that is flagged as stale yields to a newer one, and is used if there is none", async (context) => {
  const flagged = await startMockNode(context, [...validChain.slice(0, -2), { ...round7, stale: true }]);
  const { client, errors } = createClient([flagged, await startMockNode(context, validChain)]);
  assert.equal((await client.getPrice("BTC-USD")).round, 8);
  assert.equal(getItem(errors, 0).code, "stale");
  assert.equal((await createClient([flagged]).client.getPrice("BTC-USD")).round, 7);
  await assert.rejects(createClient([flagged], setClock(20)).client.getPrice("BTC-USD"), { code: "stale" });
});

test("a round that is both stale and unpriced is stale", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)], setClock(20));
  await assert.rejects(client.getPrice("NIL-USD"), { code: "stale" });
  await assert.rejects(client.getPriceAtTime("NIL-USD", round6.timestamp_ms - 1), { code: "stale" });
});

test("a stale last price needs no answer of a second endpoint", async (context) => {
  let requestCount = 0;
  const second = await startMockNode(context, validChain, { intercept: () => ++requestCount < 0 });
  const { client, errors } = createClient([await startMockNode(context, validChain), second], {
    checkpoint: await createCheckpoint(context, validChain),
  });
  await assert.rejects(client.getLastPrice("OLD-USD"), { code: "stale", message: /round 2 / });
  assert.deepEqual([requestCount, errors], [0, []]);
});
