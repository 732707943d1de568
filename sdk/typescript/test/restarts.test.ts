import assert from "node:assert/strict";
import { test } from "node:test";
import { ForkError, GapError, type StaleError, type TruncatedError } from "../src/index.js";
import * as chain from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createClient, formatEvents, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";
import { latestReads, pastReads, resumeClient, withoutRetries } from "./support/reads.js";
import { getItem } from "./support/vectors.js";

const { extendChain, firstCommittee, secondCommittee, genesis, listRounds, round1, setClock, signRestart, signRound } = chain;
const timeout = 50_000;
const getTimeMs = (round: number) => genesis.getSampleTimeMs(round);

// The restart of round 8 continues from round 2, and loses rounds 3 to 5.
const base = signRound(round1, 2, firstCommittee);
const lostChain = [round1, base, ...extendChain(base, firstCommittee, listRounds(3, 5))];
const restart = { header: { incarnation: 8 } };
const newRounds = extendChain(base, firstCommittee, [[9, restart], ...listRounds(10, 14)]);
const restartedChain = [round1, base, ...newRounds];
const uncertifiedChain = restartedChain.with(1, signRestart(base, 8, firstCommittee));
const truncation = { code: "truncated", baseRound: 2, restart: 8 };

test("a lost round is unknown, and a gap after the restart is skipped", async (context) => {
  const { client, errors } = createClient([await startMockNode(context, restartedChain)], setClock(14));
  for (const round of [3, 7]) await assert.rejects(client.getPriceAt("OLD-USD", round), { code: "unknown", round, nextRound: 9 });
  await assert.rejects(client.getRound(8), { code: "skipped", nextRound: 9 });
  assert.equal((await client.getRoundAtTime(getTimeMs(3) - 1)).round, 2);
  await assert.rejects(client.getRoundAtTime(getTimeMs(3)), { code: "unknown" });
  const error = await client.getAverage("OLD-USD", getTimeMs(2), getTimeMs(8)).catch((cause: unknown) => cause);
  assert.ok(error instanceof GapError);
  assert.deepEqual(error.average.gaps, [{ fromMs: getTimeMs(3), toMs: getTimeMs(8), reason: "unknown" }]);
  assert.deepEqual(errors, []);
});

test("a restart that keeps the checkpoint truncates nothing", async (context) => {
  for (const trusted of [[round1], [round1, base]]) {
    const options = { ...setClock(14), onTruncation: (error: Error) => assert.fail(error) };
    const client = await resumeClient(context, trusted, [await startMockNode(context, uncertifiedChain)], options);
    assert.equal((await client.getLatestRound()).round, 14);
    assert.equal((await client.getRound(1)).hash, round1.hash);
  }
});

for (const [name, read] of Object.entries(latestReads))
  test(`a ${name} reports a truncation once, at any height of the new chain`, async (context) => {
    for (const lastRound of [9, 11, 12, 14]) {
      const reports: TruncatedError[] = [];
      const url = await startMockNode(
        context,
        restartedChain.filter(({ round }) => round <= lastRound),
      );
      const client = await resumeClient(context, lostChain, [url], {
        ...setClock(lastRound),
        onTruncation: (error) => reports.push(error),
      });
      if (name === "new subscription") await assert.rejects(read(client), truncation);
      else assert.equal((await read(client))?.round, lastRound);
      assert.equal((await client.getPrice("OLD-USD")).round, lastRound);
      assert.deepEqual(
        reports.map(({ code, baseRound, restart }) => ({ code, baseRound, restart })),
        [truncation],
      );
    }
  });

for (const [name, read] of Object.entries(pastReads))
  test(`a past ${name} needs the acknowledgement of a truncation, also in the next process`, async (context) => {
    const urls = [await startMockNode(context, restartedChain)];
    const first = await resumeClient(context, lostChain, urls, setClock(14));
    await assert.rejects(read(first, round1), truncation);
    const { client } = createClient(urls, { checkpoint: first.exportCheckpoint(), ...setClock(14) });
    await assert.rejects(read(client, round1), truncation);
    assert.throws(client.acknowledgeTruncation.bind(client, 7), /restart is 7, expected 8/);
    client.acknowledgeTruncation(8);
    assert.equal((await read(client, round1))?.hash, round1.hash);
    assert.doesNotMatch(client.exportCheckpoint(), /truncation/);
  });

test(
  "a truncation ends a running subscription and drops cached rounds, even if it is acknowledged at once",
  { timeout },
  async (context) => {
    const rounds = [...lostChain];
    const url = await startMockNode(context, rounds, { sendEvents: (events, response) => response.end(events.join("")) });
    const { client } = createClient([url], {
      now: () => getItem(rounds, -1).timestamp_ms,
      onTruncation: ({ restart }) => {
        client.acknowledgeTruncation(restart);
      },
    });
    await client.getRound(4);
    const subscription = client.subscribe();
    assert.equal((await subscription.next()).value.round, 5);
    rounds.splice(0, Infinity, ...restartedChain);
    await assert.rejects(subscription.next(), truncation);
    await assert.rejects(client.getRound(4), { code: "unknown" });
    assert.equal(getItem(await collectUntil(client.subscribe({ from: 3 }), () => true), 0).round, 9);
  },
);

test("a truncation ends a running iterator, even if it is acknowledged at once", async (context) => {
  const rounds = [...lostChain];
  const { client } = createClient([await startMockNode(context, rounds)], {
    now: () => getItem(rounds, -1).timestamp_ms,
    onTruncation: ({ restart }) => {
      client.acknowledgeTruncation(restart);
    },
  });
  const range = ["OLD-USD", getTimeMs(2), getTimeMs(5)] as const;
  const iterators = [client.readPriceHistory(...range), client.readCandles(...range, genesis.periodMs)];
  for (const iterator of iterators) assert.equal((await iterator.next()).done, false);
  rounds.splice(0, Infinity, ...restartedChain);
  await client.getLatestRound();
  for (const iterator of iterators) await assert.rejects(iterator.next(), truncation);
});

test("a round outside the chain is refused without an alarm", async (context) => {
  const urls = [await startMockNode(context, lostChain), await startMockNode(context, restartedChain)];
  await assert.rejects((await resumeClient(context, restartedChain, urls)).getRound(4), { code: "unknown" });
  assert.equal((await (await resumeClient(context, restartedChain, urls)).getLatestRound()).round, 14);
});

test("a restart hides no fork", async (context) => {
  const handover = signRound(base, 3, firstCommittee, { next: secondCommittee });
  const branches = {
    "another value": extendChain(base, firstCommittee, [[5, { price: "666" }], [9, restart], [14]]),
    "a false skip": extendChain(base, firstCommittee, [[6], [9, restart], [14]]),
    "an earlier restart": extendChain(base, firstCommittee, [[9, { header: { incarnation: 5 } }], [14]]),
    "a restart of another committee": [handover, ...extendChain(handover, secondCommittee, [[9, restart], [14]])],
  };
  for (const [name, branch] of Object.entries(branches)) {
    const client = await resumeClient(context, lostChain, [await startMockNode(context, branch)], setClock(14));
    await assert.rejects(client.getLatestRound(), ForkError, name);
  }
});

test("a restart that drops a verified handover is a fork, also if the same committee follows later", async (context) => {
  const handover = signRound(base, 3, firstCommittee, { next: secondCommittee });
  const verifiedChain = [round1, base, handover, ...extendChain(handover, secondCommittee, listRounds(4, 5))];
  const laterHandover = signRound(base, 9, firstCommittee, { ...restart, next: secondCommittee });
  const branch = [round1, base, laterHandover, ...extendChain(laterHandover, secondCommittee, listRounds(10, 14))];
  const client = await resumeClient(context, verifiedChain, [await startMockNode(context, branch)], setClock(14));
  await assert.rejects(client.getLatestRound(), ForkError);
});

test("an uncertified base that replaces the verified round is a truncation", { timeout }, async (context) => {
  for (const baseRound of [5, 6]) {
    const rival = signRound(base, baseRound, firstCommittee, { price: "666" });
    const laterRounds = extendChain(rival, firstCommittee, [[9, restart], ...listRounds(10, 14)]);
    const resume = async (servedBase: typeof rival) => {
      const url = await startMockNode(context, [round1, base, servedBase, ...laterRounds]);
      return resumeClient(context, lostChain, [url], { ...setClock(14), ...withoutRetries });
    };
    const client = await resume(signRestart(rival, 8, firstCommittee));
    assert.equal((await client.getLatestRound()).round, 14);
    await assert.rejects(client.getRound(baseRound), { ...truncation, lostRound: 5 });
    client.acknowledgeTruncation(8);
    await assert.rejects(client.getRound(5), { code: "unknown" });

    await assert.rejects((await resume(signRestart(rival, 8, firstCommittee))).subscribe({ from: 6 }).next(), truncation);
    await assert.rejects((await resume({ ...rival, certificate: base.certificate })).getLatestRound(), { code: "unverifiable" });
  }
});

test("a truncation ends at a restart that the client has followed", async (context) => {
  const extendByRestart = (incarnation: number) => [
    ...restartedChain,
    ...extendChain(getItem(restartedChain, -1), firstCommittee, [[incarnation, { header: { incarnation } }], [incarnation + 1]]),
  ];
  const rounds = [...restartedChain];
  const url = await startMockNode(context, rounds);
  const options = { now: () => getItem(rounds, -1).timestamp_ms };
  const { client } = createClient([url], options);
  await client.getRound(14);
  rounds.splice(0, Infinity, ...extendByRestart(20));
  await client.getRound(21);
  const resumed = createClient([url], { ...options, checkpoint: client.exportCheckpoint() }).client;

  rounds.splice(0, Infinity, ...extendByRestart(30));
  await assert.rejects(client.getRound(30), { code: "truncated", baseRound: 14, restart: 30 });
  await assert.rejects(resumed.getRound(30), { code: "truncated", baseRound: 2, restart: 30 });
});

test("a truncation is recognized across a later handover", async (context) => {
  const handover = signRound(base, 9, firstCommittee, { ...restart, next: secondCommittee });
  const url = await startMockNode(context, [handover, ...extendChain(handover, secondCommittee, listRounds(10, 14))]);
  const client = await resumeClient(context, lostChain, [url], setClock(14));
  assert.equal((await client.getPrice("BTC-USD")).round, 14);
  await assert.rejects(client.getRound(9), truncation);
});

test("a base without its certificate is unknown, and links the rounds around it", async (context) => {
  const { client } = createClient([await startMockNode(context, uncertifiedChain)], setClock(14));
  await assert.rejects(client.getRound(2), { code: "unknown", round: 2 });
  await assert.rejects(client.getRoundAtTime(base.timestamp_ms), { code: "unknown", round: 2 });
  assert.deepEqual(
    (await client.getRounds(1, 3)).map(({ round }) => round),
    [1, 9],
  );
  assert.equal(getItem(await client.getRounds(2, 1), 0).round, 9);
  assert.deepEqual(
    (await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round > 1)).map(({ round }) => round),
    [1, 9],
  );
});

for (const [name, read] of Object.entries(pastReads)) {
  test(`one endpoint cannot hide the certified base from a ${name}`, async (context) => {
    const urls = [await startMockNode(context, uncertifiedChain), await startMockNode(context, restartedChain)];
    assert.equal((await read(await resumeClient(context, restartedChain, urls), base))?.getHistoricalPrice("OLD-USD").value, "2");
  });

  test(`no proof replaces the certificate of a base in a ${name}`, async (context) => {
    const url = await startMockNode(context, restartedChain.with(1, { ...base, certificate: round1.certificate }));
    const client = await resumeClient(context, restartedChain, [url], withoutRetries);
    await assert.rejects(read(client, base), { code: "unverifiable", message: /invalid signature/ });
    await assert.rejects(client.getRounds(1, 3), { code: "unverifiable", message: /invalid signature/ });
  });
}

test("one endpoint cannot hide the certified base from an average, or from a last price of format 1", async (context) => {
  const urls = [await startMockNode(context, uncertifiedChain), await startMockNode(context, restartedChain)];
  const average = await (await resumeClient(context, restartedChain, urls)).getAverage("OLD-USD", getTimeMs(1), getTimeMs(3));
  assert.equal(average.value, "1.5");

  const header = { format_version: 1 } as const;
  const oldRounds = extendChain(genesis.header, firstCommittee, [...listRounds(1, 2, { header }), [3, { header, price: null }]]);
  const [oldBase, unpriced] = [getItem(oldRounds, 1), getItem(oldRounds, 2)];
  const handover = signRound(unpriced, 4, firstCommittee, { header, price: null, next: secondCommittee });
  const rounds = [...oldRounds, handover, signRound(handover, 5, secondCommittee)];
  const hidingUrl = await startMockNode(context, rounds.with(1, signRestart(oldBase, 3, firstCommittee)));
  const client = await resumeClient(context, rounds, [hidingUrl, await startMockNode(context, rounds)]);
  const last = await client.getLastPrice("OLD-USD").catch((error: unknown) => (error as StaleError).snapshot);
  assert.equal(last.round, 2);
});

test("an endpoint that hangs on the round of a base neither hides it nor delays it for a whole timeout", async (context) => {
  const hangingUrl = await startMockNode(context, uncertifiedChain, {
    intercept: ({ searchParams }) => searchParams.has("round"),
  });
  const getAverage = async (chainOfOther: typeof restartedChain, requestTimeoutMs: number) => {
    const client = await resumeClient(context, restartedChain, [hangingUrl, await startMockNode(context, chainOfOther)], {
      requestTimeoutMs,
    });
    return client.getAverage("OLD-USD", getTimeMs(1), getTimeMs(3), { signal: AbortSignal.timeout(requestTimeoutMs) });
  };
  assert.equal((await getAverage(restartedChain, 30_000)).value, "1.5");
  await assert.rejects(getAverage(uncertifiedChain, 6000), GapError);
});

test("a gap before a base is skipped only if an endpoint has the certificate of that base", async (context) => {
  const lateBase = signRound(round1, 4, firstCommittee);
  const rounds = [round1, lateBase, signRound(lateBase, 9, firstCommittee, restart)];
  const hidingUrl = await startMockNode(context, rounds.with(1, signRestart(lateBase, 8, firstCommittee)));
  await assert.rejects((await resumeClient(context, rounds, [hidingUrl])).getRound(3), { code: "unknown", round: 3 });
  const urls = [hidingUrl, await startMockNode(context, rounds)];
  await assert.rejects((await resumeClient(context, rounds, urls)).getRound(3), { code: "skipped", nextRound: 4 });
});

test("an invented base hides no round from a subscription", async (context) => {
  const events = [round1, signRestart(base, 8, firstCommittee), ...newRounds.slice(3)];
  const url = await startMockNode(context, restartedChain, {
    sendEvents: (_, response) => response.write(formatEvents(events).join("")),
  });
  const client = await resumeClient(context, restartedChain, [url]);
  const snapshots = await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round === 14);
  assert.deepEqual(
    snapshots.map(({ hash }) => hash),
    restartedChain.map(({ hash }) => hash),
  );
});

test("the certificate of a restart proves no price, and an invented one hides no round", async (context) => {
  const answer = { ...signRestart(base, 8, firstCommittee), prices: base.prices };
  const mock: MockOptions = {
    intercept: ({ pathname }, response) => pathname.includes("rounds/") && Boolean(response.end(JSON.stringify(answer))),
  };
  const client = await resumeClient(context, [round1], [await startMockNode(context, uncertifiedChain, mock)]);
  await assert.rejects(client.getLatestRound(), { code: "unverifiable", message: /only the certificate of a restart/ });
  await assert.rejects(client.getRound(2), { code: "unknown" });

  const url = await startMockNode(context, restartedChain.with(3, { ...getItem(newRounds, 1), certificate: answer.certificate }));
  for (const limit of [2, 3])
    await assert.rejects((await resumeClient(context, restartedChain, [url])).getRounds(9, limit), { code: "unverifiable" });
});

test("the certificate of a restart proves a handover", async (context) => {
  const handover = signRound(round1, 2, firstCommittee, { next: secondCommittee });
  const rounds = [round1, signRestart(handover, 8, firstCommittee), ...extendChain(handover, secondCommittee, [[9], [10]])];
  const client = await resumeClient(context, [round1], [await startMockNode(context, rounds)], setClock(10));
  assert.equal((await client.getPrice("BTC-USD")).value, "10");
});

for (const [name, read] of Object.entries(pastReads))
  test(`no proof replaces the certificate of a base that is a handover, in a ${name} of the next process`, async (context) => {
    const handover = signRound(round1, 2, firstCommittee, { next: secondCommittee });
    const rounds = [
      round1,
      signRestart(handover, 8, firstCommittee),
      ...extendChain(handover, secondCommittee, listRounds(9, 11)),
    ];
    const url = await startMockNode(context, rounds.with(1, { ...handover, certificate: round1.certificate }));
    const client = await resumeClient(context, rounds, [url], withoutRetries);
    await assert.rejects(read(client, handover), { code: "unverifiable", message: /invalid signature/ });
    await assert.rejects(client.getRounds(1, 3), { code: "unverifiable", message: /invalid signature/ });
  });

for (const [name, read] of Object.entries(latestReads))
  test(`the orphans of an endpoint cause no truncation in a ${name}`, { timeout }, async (context) => {
    const urls = [await startMockNode(context, lostChain), await startMockNode(context, restartedChain)];
    const client = await resumeClient(context, [round1], urls, setClock(14));
    assert.equal((await read(client))?.round, 14);
    assert.equal(client.getTruncation(), undefined);
  });

test("an average calls the gap before an uncertified base unknown", async (context) => {
  const lateBase = signRound(round1, 4, firstCommittee);
  const rounds = [round1, signRestart(lateBase, 8, firstCommittee), signRound(lateBase, 9, firstCommittee, restart)];
  const { client } = createClient([await startMockNode(context, rounds)], setClock(9));
  const error = await client.getAverage("OLD-USD", getTimeMs(1), getTimeMs(9)).catch((cause: unknown) => cause);
  assert.ok(error instanceof GapError);
  assert.deepEqual(error.average.gaps, [{ fromMs: getTimeMs(2), toMs: getTimeMs(9), reason: "unknown" }]);
});

test("a round whose incarnation exceeds its number is unverifiable", async (context) => {
  const forged = signRound(base, 9, firstCommittee, { header: { incarnation: 10 } });
  const { client } = createClient([await startMockNode(context, [round1, base, forged])], { ...setClock(9), ...withoutRetries });
  await assert.rejects(client.getLatestRound(), /has incarnation 10/);
});

test("a truncation is found at a gateway that started after the restart", { timeout }, async (context) => {
  const intercept: MockOptions["intercept"] = ({ pathname }, response) =>
    pathname === "/v1/restarts"
      ? Boolean(response.end(JSON.stringify({ restarts: newRounds.slice(0, 1) })))
      : pathname === "/v1/rounds" && sendError(response, 410, "pruned");
  const client = await resumeClient(
    context,
    lostChain,
    [await startMockNode(context, restartedChain, { intercept })],
    setClock(14),
  );
  assert.equal((await client.getLatestRound()).round, 14);
  assert.equal(client.getTruncation()?.lostRound, 5);
});

test("a latest read waits for the slower node of a load balancer", { timeout }, async (context) => {
  let requestCount = 0;
  const selectBackend = () => (++requestCount === 1 ? restartedChain.slice(0, -1) : restartedChain);
  const client = await resumeClient(context, restartedChain, [await startMockNode(context, restartedChain, { selectBackend })]);
  assert.equal((await client.getLatestRound()).round, 14);
});

test("a running client finds a fork before the base of a restart", { timeout }, async (context) => {
  const rival = signRound(round1, 2, firstCommittee, { price: "999" });
  const forkedChain = [round1, rival, ...extendChain(rival, firstCommittee, [[9, restart]])];
  let served = lostChain;
  const { client } = createClient([await startMockNode(context, lostChain, { selectBackend: () => served })], setClock(5));
  await client.getLatestRound();
  await client.getRound(2);
  served = forkedChain;
  await assert.rejects(client.getLatestRound(), ForkError);
});

test("a running client takes an uncertified rival handover for a truncation, unless the chains have forked before", async (context) => {
  for (const [price, expected] of [
    ["2", { ...truncation, lostRound: 5 }],
    ["7", { code: "fork" }],
  ] as const) {
    const parent = signRound(round1, 2, firstCommittee, { price });
    const handover = signRound(parent, 3, firstCommittee, { next: secondCommittee });
    const successors = extendChain(handover, secondCommittee, [[9, { header: { incarnation: 9 } }], ...listRounds(10, 12)]);
    let [served, round] = [lostChain, 5];
    const url = await startMockNode(context, [], { selectBackend: () => served });
    const { client } = createClient([url], { now: () => getTimeMs(round) });
    for (const lost of lostChain) assert.equal((await client.getRound(lost.round)).hash, lost.hash);
    [served, round] = [[round1, parent, signRestart(handover, 8, firstCommittee), ...successors], 12];
    await assert.rejects(client.getRound(12), expected);
  }
});
