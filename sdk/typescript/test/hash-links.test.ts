import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type ClientOptions, ForkError, type OracleClient, type Snapshot } from "../src/index.js";
import type { Round } from "../src/chain/schema.js";
import { extendChain, firstCommittee, genesis, round1, secondCommittee, signRound, thirdCommittee } from "./support/chain.js";
import { expectFailure } from "./support/known-bug.js";
import { createCheckpoint, createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";

/** Each returns the round with the number and time of `round`. */
const pastReads: Record<string, (client: OracleClient, round: Round) => Promise<Snapshot | undefined>> = {
  round: (client, { round }) => client.getRound(round),
  time: (client, { timestamp_ms }) => client.getRoundAtTime(timestamp_ms),
  range: async (client, { round }) => (await client.getRounds(round, 1))[0],
  subscription: async (client, { round }) => {
    for await (const snapshot of client.subscribe({ from: round })) return snapshot;
    return undefined;
  },
};

const firstTerm = extendChain(round1, firstCommittee, [[600], [1200], [1800], [2400, { next: secondCommittee }]]);
const rotatedChain = [round1, ...firstTerm, ...extendChain(firstTerm.at(-1) ?? round1, secondCommittee, [[3000], [3001]])];
const forgedRound = signRound(genesis.header, 1, firstCommittee, { price: "666" });
const laterRounds: [number][] = [[2], [3], [4], [5], [6], [7], [8]];
const trustedChain = [round1, ...extendChain(round1, firstCommittee, laterRounds)];
const otherChain = [forgedRound, ...extendChain(forgedRound, firstCommittee, laterRounds)];
const otherRound4 = otherChain[3] ?? round1;

/** Answers from `headers` the requests for one pair, which only the client's checks make, and the others from `answers`. */
function startMixedNode(context: TestContext, answers: Round[], headers: Round[]): Promise<string> {
  const rounds: Round[] = [];
  const intercept: MockOptions["intercept"] = ({ searchParams }) => {
    rounds.splice(0, Infinity, ...(searchParams.has("pairs") ? headers : answers));
    return false;
  };
  return startMockNode(context, rounds, { intercept });
}

/** Serves `rounds` as a node that started from a checkpoint before `firstRound`. */
function startPrunedNode(context: TestContext, rounds: Round[], firstRound: number): Promise<string> {
  const intercept: MockOptions["intercept"] = ({ pathname, searchParams }, response) => {
    const isPruned = Number(searchParams.get("from") ?? pathname.split("/v1/rounds/")[1]) < firstRound;
    if (isPruned) response.writeHead(410).end(JSON.stringify({ error: { code: "pruned", message: "", next_round: firstRound } }));
    return isPruned;
  };
  return startMockNode(context, rounds, { intercept });
}

/** The checkpoint and the clock are at the last of `rounds`. */
async function resumeClient(context: TestContext, rounds: Round[], urls: string[], options: Partial<ClientOptions> = {}) {
  const now = () => rounds.at(-1)?.timestamp_ms ?? 0;
  return createClient(urls, { checkpoint: await createCheckpoint(context, rounds), now, requestTimeoutMs: 60_000, ...options })
    .client;
}

for (const [name, read] of Object.entries(pastReads)) {
  test(`retired keys cannot forge a ${name} of their term`, async (context) => {
    for (const headers of [rotatedChain, rotatedChain.with(0, forgedRound)]) {
      const urls = [await startMixedNode(context, [forgedRound], headers), await startMockNode(context, rotatedChain)];
      // The first committee retired 60 s ago.
      for (const maxCheckpointAgeMs of [10_000, 100_000]) {
        const client = await resumeClient(context, rotatedChain, urls, { maxCheckpointAgeMs });
        assert.equal((await read(client, round1))?.hash, round1.hash);
      }
    }
  });

  test(`a stale checkpoint hides no retirement from a ${name}`, async (context) => {
    const urls = [await startMockNode(context, [forgedRound]), await startMockNode(context, rotatedChain)];
    const { client } = createClient(urls, { now: () => genesis.getSampleTimeMs(3001), requestTimeoutMs: 60_000 });
    await Promise.all([read(client, round1), read(client, round1)].map((result) => assert.rejects(result, ForkError)));
  });

  test(`a refresh at a pruned endpoint hides no fork from a ${name}`, async (context) => {
    const intercept: MockOptions["intercept"] = ({ pathname }, response) =>
      !/latest|committees/.test(pathname) && sendError(response, 410, "pruned");
    const rounds = [...otherChain, signRound(otherChain.at(-1) ?? round1, 3000, firstCommittee)];
    const urls = [await startMockNode(context, rounds, { intercept }), await startMockNode(context, rounds)];
    const client = await resumeClient(context, [round1], urls, { now: () => genesis.getSampleTimeMs(3000) });
    await assert.rejects(read(client, otherRound4), ForkError);
  });

  test(`an endpoint with a later ${name} is not behind a postponed check`, async (context) => {
    for (const code of ["not_published", "syncing"]) {
      // A backend that is behind gets the check of round 2.
      const intercept: MockOptions["intercept"] = ({ searchParams }, response) =>
        searchParams.get("from") === "2" && sendError(response, 503, code);
      const url = await startMockNode(context, otherChain, { intercept });
      const first = await resumeClient(context, trustedChain.slice(0, 2), [url], { now: () => genesis.getSampleTimeMs(8) });
      await first.getLatestRound();
      const options: Partial<ClientOptions> = {
        checkpoint: first.exportCheckpoint(),
        onEndpointError: (_, error) => assert.fail(error),
      };
      const expected = { code: "unavailable", message: /lacks it for the fork check/ };
      await assert.rejects(read(createClient([url], options).client, otherRound4), expected);
      await assert.rejects(createClient([url], options).client.getRounds(1, 7), expected);
      await assert.rejects(first.getRound(1), expected);
    }
  });

  test(`the hash links of a ${name} span endpoints`, async (context) => {
    const urls = [
      await startMockNode(context, rotatedChain.slice(0, 2)),
      await startPrunedNode(context, rotatedChain.slice(0, 4), 1200),
      await startPrunedNode(context, rotatedChain, 1800),
    ];
    const options: Partial<ClientOptions> = { onEndpointError: (_, error) => assert.fail(error) };
    assert.equal((await read(await resumeClient(context, rotatedChain, urls, options), round1))?.hash, round1.hash);

    const forging = [await startMockNode(context, [forgedRound]), await startPrunedNode(context, rotatedChain, 600)];
    await assert.rejects(read(await resumeClient(context, rotatedChain, forging, options), round1), { code: "unverifiable" });
  });

  test(`a syncing endpoint serves a ${name} before the checkpoint`, { timeout: 60_000 }, async (context) => {
    const intercept: MockOptions["intercept"] = ({ searchParams }, response) =>
      searchParams.get("from") === "8" && sendError(response, 503, "syncing");
    const url = await startMockNode(context, trustedChain.slice(0, 5), { intercept });
    const client = await resumeClient(context, trustedChain, [url], { onEndpointError: (_, error) => assert.fail(error) });
    assert.equal((await read(client, round1))?.hash, round1.hash);
  });

  test(`a branch without the handover serves no ${name}`, async (context) => {
    const url = await startMockNode(context, [round1, ...extendChain(round1, firstCommittee, [[3001]])]);
    const client = await resumeClient(context, rotatedChain, [url], { onEndpointError: (_, error) => assert.fail(error) });
    await assert.rejects(read(client, round1), ForkError);
  });

  test(`a load balancer hides no branch of a ${name} after the checkpoint`, async (context) => {
    const client = await resumeClient(context, [round1], [await startMixedNode(context, otherChain, trustedChain)]);
    await assert.rejects(read(client, otherRound4), ForkError);
  });

  test(`a node of another branch serves no ${name} before the checkpoint`, async (context) => {
    const client = await resumeClient(context, trustedChain, [await startMockNode(context, otherChain)]);
    await assert.rejects(read(client, otherRound4), ForkError);
  });
}

test("an endpoint without the current term is unavailable for retired ones", async (context) => {
  const lagging = await startMockNode(context, [round1]);
  await assert.rejects((await resumeClient(context, rotatedChain, [lagging])).getRounds(1, 3), { code: "unavailable" });
  const client = await resumeClient(context, rotatedChain, [lagging, await startMockNode(context, rotatedChain)]);
  assert.equal((await client.getRounds(1, 3)).length, 3);
});

test("concurrent reads of a retired term share pages that fit in the request timeout", async (context) => {
  let pageCount = 0;
  const intercept: MockOptions["intercept"] = ({ searchParams }) => {
    const limit = Number(searchParams.get("limit"));
    if (limit > 8) pageCount++;
    // A larger page never arrives.
    return limit > 200;
  };
  const handover = signRound(trustedChain.at(-1) ?? round1, 400, firstCommittee, { next: secondCommittee });
  const rounds = [...trustedChain, handover, ...extendChain(handover, secondCommittee, [[3000]])];
  const client = await resumeClient(context, rounds, [await startMockNode(context, rounds, { intercept })], {
    requestTimeoutMs: 5000,
  });
  const snapshots = await Promise.all(trustedChain.map(({ round }) => client.getRound(round)));
  assert.deepEqual(
    snapshots.map(({ hash }) => hash),
    trustedChain.map(({ hash }) => hash),
  );
  assert.ok(pageCount < 16, `${pageCount} pages were requested`);
});

test("an unanswered refresh is repeated", async (context) => {
  let isOffline = true;
  const intercept: MockOptions["intercept"] = (_, response) => isOffline && sendError(response, 503, "overloaded");
  const urls = await Promise.all([[forgedRound], rotatedChain].map((rounds) => startMockNode(context, rounds, { intercept })));
  const { client } = createClient(urls, { now: () => genesis.getSampleTimeMs(3001), requestTimeoutMs: 60_000 });
  await assert.rejects(client.getRound(1), { code: "unavailable" });
  isOffline = false;
  await assert.rejects(client.getRound(1), ForkError);
});

for (const outage of ["refuses", "hangs"])
  test(`a stale answer does not delay the next refresh while another endpoint ${outage}`, async (context) => {
    const honest: MockOptions = { intercept: (_, response) => outage === "hangs" || sendError(response, 503, "overloaded") };
    const urls = [await startMockNode(context, [forgedRound]), await startMockNode(context, rotatedChain, honest)];
    const { client } = createClient(urls, { now: () => genesis.getSampleTimeMs(3001) });
    await client.getRound(1);
    delete honest.intercept;
    await assert.rejects(client.getRound(1), ForkError);
  });

test("a cached round needs hash links once its committee has retired", async (context) => {
  const rounds = rotatedChain.slice(0, 4).with(0, forgedRound);
  const { client } = createClient([await startMockNode(context, rounds)], {
    now: () => genesis.getSampleTimeMs(3001),
    requestTimeoutMs: 60_000,
  });
  await client.getRound(1);
  rounds.splice(0, Infinity, ...rotatedChain);
  await client.getLatestRound();
  await assert.rejects(client.getRound(1), ForkError);
});

test("a linked, cached round needs no refresh", async (context) => {
  let requestCount = 0;
  let nowMs = genesis.getSampleTimeMs(3001);
  const intercept = () => {
    requestCount++;
    return false;
  };
  const { client } = createClient([await startMockNode(context, rotatedChain, { intercept })], {
    now: () => nowMs,
    requestTimeoutMs: 60_000,
  });
  await client.getRound(1);
  nowMs += 3_600_000;
  const monotonicMs = performance.now() + 3_600_000;
  context.mock.method(performance, "now", () => monotonicMs);
  requestCount = 0;
  assert.equal((await client.getRound(1)).hash, round1.hash);
  assert.equal(requestCount, 0);
});

test("reads of a linked, cached round advance an aging checkpoint", { timeout: 30_000 }, async (context) => {
  let nowMs = genesis.getSampleTimeMs(3001);
  const events = new EventEmitter();
  const intercept: MockOptions["intercept"] = ({ searchParams }) => {
    if (searchParams.has("min_round")) events.emit("latest");
    return false;
  };
  const { client } = createClient([await startMockNode(context, rotatedChain, { intercept })], {
    now: () => nowMs,
    requestTimeoutMs: 60_000,
    maxCheckpointAgeMs: 3_600_000,
  });
  await client.getRound(1);
  nowMs += 1_800_000;
  const monotonicMs = performance.now() + 1_800_000;
  context.mock.method(performance, "now", () => monotonicMs);
  await Promise.all([once(events, "latest"), client.getRound(1)]);
});

test("hash links from a stale checkpoint end with its committee", async (context) => {
  const buildTwoTerms = (first: Round[]) => {
    const handover = signRound(first.at(-1) ?? round1, 9, firstCommittee, { next: secondCommittee });
    return [...first, handover, ...extendChain(handover, secondCommittee, [[10], [11], [12], [13]])];
  };
  const authentic = buildTwoTerms(trustedChain);
  // The keys of the first two committees have leaked, and the checkpoint is round 13.
  const rounds = [...buildTwoTerms(otherChain).slice(0, -1), ...authentic.slice(-1)];
  const url = await startMockNode(context, rounds);
  const client = await resumeClient(context, authentic, [url], { now: () => genesis.getSampleTimeMs(3000) });
  await client.getRound(1);

  const handover = signRound(authentic.at(-1) ?? round1, 14, secondCommittee, { next: thirdCommittee });
  rounds.push(handover, signRound(handover, 3000, thirdCommittee));
  await client.getLatestRound();
  await assert.rejects(client.getRound(4), { code: "unverifiable" });
});

test("a refresh completes although its caller has aborted", { timeout: 60_000 }, async (context) => {
  const controller = new AbortController();
  const intercept = () => {
    controller.abort();
    return false;
  };
  const url = await startMockNode(context, trustedChain, { intercept });
  const client = await resumeClient(context, [round1], [url], { now: () => genesis.getSampleTimeMs(3000) });
  const checkpoint = client.exportCheckpoint();
  await assert.rejects(client.getRound(1, { signal: controller.signal }), { name: "AbortError" });
  while (client.exportCheckpoint() === checkpoint) await setTimeout(10, undefined, { signal: context.signal });
});

test("header pages shrink after a cancellation", async (context) => {
  let controller = new AbortController();
  const intercept: MockOptions["intercept"] = ({ searchParams }) => {
    // A larger page exceeds the caller's deadline.
    const isTooLarge = Number(searchParams.get("limit")) > 100;
    if (isTooLarge) controller.abort();
    return isTooLarge;
  };
  const term = extendChain(round1, firstCommittee, [[60], [120], [180, { next: secondCommittee }]]);
  const rounds = [round1, ...term, ...extendChain(term.at(-1) ?? round1, secondCommittee, [[3000]])];
  const client = await resumeClient(context, rounds, [await startMockNode(context, rounds, { intercept })]);
  await assert.rejects(client.getRound(1, { signal: controller.signal }), { name: "AbortError" });
  controller = new AbortController();
  assert.equal((await client.getRound(1, { signal: controller.signal })).hash, round1.hash);
});

test("known: a load balancer hides the branch of a round before the checkpoint", async (context) => {
  const client = await resumeClient(context, trustedChain, [await startMixedNode(context, otherChain, trustedChain)]);
  const snapshot = await client.getRound(4).catch(() => undefined);
  expectFailure(context, "CL70", snapshot?.hash === otherRound4.hash ? "round 4 of another branch is returned" : undefined);
});

test("the signal of a completed read does not abort the background refresh", { timeout: 30_000 }, async (context) => {
  let nowMs = genesis.getSampleTimeMs(3001);
  const events = new EventEmitter();
  // Only the request that has a listener gets no answer.
  const intercept: MockOptions["intercept"] = ({ searchParams }) => searchParams.has("min_round") && events.emit("latest");
  const { client } = createClient([await startMockNode(context, rotatedChain, { intercept })], {
    now: () => nowMs,
    requestTimeoutMs: 60_000,
    maxCheckpointAgeMs: 3_600_000,
  });
  await client.getRound(1);
  nowMs += 1_800_000;
  const monotonicMs = performance.now() + 1_800_000;
  context.mock.method(performance, "now", () => monotonicMs);
  const fetchMock = context.mock.method(globalThis, "fetch");
  const controller = new AbortController();
  await Promise.all([once(events, "latest"), client.getRound(1, { signal: controller.signal })]);
  const refreshSignal = fetchMock.mock.calls[0]?.arguments[1]?.signal;
  const isAborted = () => refreshSignal?.aborted;
  assert.equal(isAborted(), false);
  controller.abort();
  await setTimeout(0);
  assert.equal(isAborted(), false);
});
