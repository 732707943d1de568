import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Checkpoint } from "../src/chain/schema.js";
import { ForkError } from "../src/index.js";
import * as chain from "./support/chain.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  refuseRequests,
  startMockNode,
  startServer,
} from "./support/mock-node.js";
import { latestReads, pastReads, resumeClient, withoutRetries } from "./support/reads.js";
import { getItem } from "./support/vectors.js";

const { extendChain, firstCommittee, secondCommittee, genesis, round1, setClock, signRound } = chain;
const timeout = 50_000;

// The first committee retired in round 2400, and its keys have leaked.
const firstTerm = extendChain(round1, firstCommittee, [[600], [1200], [2400, { next: secondCommittee }]]);
const authentic = [round1, ...firstTerm, ...extendChain(getItem(firstTerm, -1), secondCommittee, [[3000], [3001]])];
const latest = getItem(authentic, -1);
const round600 = getItem(firstTerm, 0);
const forgedRound1 = signRound(genesis.header, 1, firstCommittee, { price: "666" });
const forgedTerm = [round1, ...extendChain(round1, firstCommittee, [[600, { price: "666" }], [1200]])];
const forgedPresent = [...forgedTerm, signRound(getItem(forgedTerm, -1), 3001, firstCommittee, { price: "666" })];
const forgedRestart = [signRound(genesis.header, 3001, firstCommittee, { header: { incarnation: 3000 } })];
const inventedCommittee = chain.createCommittee(31, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
const forgedHandover = signRound(round1, 600, firstCommittee, { next: inventedCommittee });
const forgedSuccession = [round1, forgedHandover, signRound(forgedHandover, 3001, inventedCommittee, { price: "666" })];

for (const [name, read] of Object.entries(latestReads)) {
  test(`retired keys cannot forge a ${name} or a restart beside an honest endpoint`, async (context) => {
    for (const forged of [forgedPresent, forgedRestart]) {
      const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
      const client = await resumeClient(context, [round1], urls, setClock(3001));
      assert.equal((await read(client))?.hash, latest.hash);
      assert.equal(client.exportCheckpoint(), await createCheckpoint(context, authentic));
    }
  });

  test(`a forged successor serves no ${name} beside an honest endpoint`, async (context) => {
    const urls = [await startMockNode(context, forgedSuccession), await startMockNode(context, authentic)];
    const client = await resumeClient(context, [round1], urls, setClock(3001));
    await assert.rejects(read(client), ForkError);
    assert.equal(client.exportCheckpoint(), await createCheckpoint(context, [round1]));
  });

  test(`keys that retired before the checkpoint cannot stop a ${name}`, async (context) => {
    for (const forged of [forgedPresent, forgedSuccession, forgedTerm]) {
      const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
      assert.equal((await read(await resumeClient(context, authentic.slice(0, -1), urls, setClock(3001))))?.hash, latest.hash);
    }
  });
}

for (const [name, read] of Object.entries(pastReads)) {
  test(`retired keys cannot forge a ${name} of their term`, async (context) => {
    for (const forged of [[forgedRound1], authentic.with(0, forgedRound1)]) {
      const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
      // The first committee retired 60 s ago.
      for (const maxCheckpointAgeMs of [10_000, 100_000])
        assert.equal(
          (await read(await resumeClient(context, authentic, urls, { maxCheckpointAgeMs }), round1))?.hash,
          round1.hash,
        );
    }
  });

  test(`a stale checkpoint hides no retirement from a ${name}`, async (context) => {
    const lateHandover = signRound(getItem(forgedTerm, -1), 2400, firstCommittee, { next: secondCommittee });
    for (const forged of [forgedTerm, forgedPresent, [...forgedTerm, lateHandover]]) {
      const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
      assert.equal((await read(await resumeClient(context, [round1], urls, setClock(3001)), round600))?.hash, round600.hash);
      const { client } = createClient(urls, setClock(3001));
      for (const snapshot of await Promise.all([read(client, round600), read(client, round600)]))
        assert.equal(snapshot?.hash, round600.hash);
    }
  });
}

test("retired keys cannot answer for the start of the next term", async (context) => {
  const expected = getItem(authentic, -2);
  const header = { timestamp_ms: expected.timestamp_ms + 1 };
  const forged = [forgedRound1, signRound(forgedRound1, 2400, firstCommittee, { next: secondCommittee, header })];
  const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
  for (const options of [{}, { pairs: ["BTC-USD"] }]) {
    const client = await resumeClient(context, authentic, urls);
    assert.equal((await client.getRoundAtTime(expected.timestamp_ms, options)).hash, expected.hash);
  }
});

test("a branch of an invented committee raises no alarm", async (context) => {
  const url = await startMockNode(context, forgedSuccession.with(1, { ...forgedHandover, certificate: round1.certificate }));
  const client = await resumeClient(context, [round1, round600], [url], setClock(3001));
  await assert.rejects(client.getLatestRound(), { code: "unverifiable" });
});

test("a handover that retired keys have moved does not enter the terms", async (context) => {
  const moved = signRound(round1, 600, firstCommittee, { next: secondCommittee });
  const url = await startMockNode(context, [round1, moved, ...authentic.slice(-2)]);
  const client = await resumeClient(context, [round1], [url], { ...setClock(3001), ...withoutRetries });
  await assert.rejects(client.getLatestRound(), { code: "unverifiable", message: /the handover of round 600 contradicts/ });
  assert.equal((JSON.parse(client.exportCheckpoint()) as Checkpoint).terms.length, 1);
});

test("keys that leak at their handover cannot extend a fresh checkpoint that announces it", async (context) => {
  const pending = signRound(round1, 2, firstCommittee, {
    header: { pending_committee_hash: secondCommittee.hash, activation_round: 4 },
  });
  const handover = signRound(pending, 3, firstCommittee, { next: secondCommittee });
  const honest = [pending, handover, signRound(handover, 4, secondCommittee)];
  const urls = [
    await startMockNode(context, extendChain(pending, firstCommittee, [[3], [4]])),
    await startMockNode(context, honest),
  ];
  const client = await resumeClient(context, [pending], urls, setClock(4));
  assert.equal((await client.getLatestRound()).committeeHash, secondCommittee.hash);
});

test("an honest endpoint that is slower than the hedge delay still exposes retired keys", async (context) => {
  const urls = [await startMockNode(context, forgedPresent), await startMockNode(context, authentic, { delayMs: 700 })];
  const client = await resumeClient(context, [round1], urls, { ...setClock(3001), hedgeDelayMs: 500, requestTimeoutMs: 5000 });
  assert.equal((await client.getLatestRound()).hash, latest.hash);
});

test("an uncertified handover of another endpoint stops no read", async (context) => {
  const faulty = await startMockNode(context, [{ ...forgedHandover, certificate: round1.certificate }]);
  const client = await resumeClient(context, [round1], [await startMockNode(context, authentic), faulty], setClock(3001));
  assert.equal((await client.getLatestRound()).hash, latest.hash);
});

test("callers with short deadlines outwait a hung endpoint together", { timeout }, async (context) => {
  const urls = [await startMockNode(context, authentic), await startServer(context, () => undefined)];
  const client = await resumeClient(context, [round1], urls, { ...setClock(3001), hedgeDelayMs: 100 });
  while ((await client.getLatestRound({ signal: AbortSignal.timeout(1000) }).catch(() => undefined)) === undefined)
    context.signal.throwIfAborted();
  assert.equal((await client.getRound(600)).hash, round600.hash);
});

for (const outage of ["refused", "hung"])
  for (const [name, forged] of Object.entries({ term: forgedTerm, present: forgedPresent, successor: forgedSuccession }))
    test(`an honest endpoint that has ${outage} exposes a forged ${name} once it is back`, { timeout }, async (context) => {
      const honest: MockOptions = outage === "hung" ? { intercept: () => true } : refuseRequests(/./);
      const urls = [await startMockNode(context, forged), await startMockNode(context, authentic, honest)];
      const client = await resumeClient(context, [round1], urls, { ...setClock(3001), requestTimeoutMs: 5000 });
      assert.notEqual((await client.getRound(600)).hash, round600.hash);
      // The repetition that the first read has started must time out too.
      if (outage === "hung") await client.getRound(600);
      delete honest.intercept;
      await assert.rejects(client.getRound(600), ForkError);
    });

test("a view follows a forgery only until an honest endpoint is back", { timeout }, async (context) => {
  const honest = refuseRequests(/./);
  const forged = [...forgedPresent];
  const urls = [await startMockNode(context, forged), await startMockNode(context, authentic, honest)];
  const view = (await resumeClient(context, [round1], urls, setClock(3002))).openView();
  context.after(view.close.bind(view));
  await view.waitForRound();
  delete honest.intercept;
  forged.push(signRound(getItem(forged, -1), 3002, firstCommittee));
  await assert.rejects(async () => {
    for (;;) await setTimeout(10, await view.waitForRound(), { signal: context.signal });
  }, ForkError);
});

for (const [name, forged] of Object.entries({ present: forgedPresent, successor: forgedSuccession }))
  test(`a later process repeats the cross-check that has missed a forged ${name}`, async (context) => {
    const [rounds, honest] = [[...forged], refuseRequests(/./)];
    const urls = [await startMockNode(context, rounds), await startMockNode(context, authentic, honest)];
    let checkpoint = await createCheckpoint(context, [round1]);
    for (const round of [3001, 3002, 3003]) {
      const { client } = createClient(urls, { checkpoint, ...setClock(round) });
      if (round === 3003) {
        delete honest.intercept;
        await assert.rejects(client.getLatestRound());
        return assert.rejects(client.getRound(600), ForkError);
      }
      assert.equal((await client.getLatestRound()).round, round);
      checkpoint = client.exportCheckpoint();
      rounds.push(signRound(getItem(rounds, -1), round + 1, name === "present" ? firstCommittee : inventedCommittee));
    }
  });

test("a checkpoint is unconfirmed only until every endpoint has answered", async (context) => {
  const [rounds, second] = [authentic.slice(0, -1), refuseRequests(/./)];
  const urls = [await startMockNode(context, rounds), await startMockNode(context, rounds, second)];
  const first = await resumeClient(context, [round1], urls, setClock(3000));
  await first.getLatestRound();
  assert.equal((JSON.parse(first.exportCheckpoint()) as Checkpoint).unconfirmed_from, 1);
  delete second.intercept;
  rounds.push(latest);
  const { client } = createClient(urls, { checkpoint: first.exportCheckpoint(), ...setClock(3001) });
  await client.getLatestRound();
  assert.equal(client.exportCheckpoint(), await createCheckpoint(context, authentic));
});

test("a handover with the certificate of a restart does not evade the cross-check", async (context) => {
  const forged = forgedSuccession.with(1, chain.signRestart(forgedHandover, 700, firstCommittee));
  const urls = [await startMockNode(context, forged), await startMockNode(context, authentic)];
  await assert.rejects((await resumeClient(context, [round1], urls, setClock(3001))).getLatestRound(), ForkError);
});
