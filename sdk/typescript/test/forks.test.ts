import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_HASH } from "../src/chain/encoding.js";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import { ForkError } from "../src/index.js";
import * as chain from "./support/chain.js";
import { createCheckpoint, createClient, type MockOptions, refuseRequests, startMockNode } from "./support/mock-node.js";
import { latestReads, pastReads, resumeClient, withoutRetries } from "./support/reads.js";
import { getItem } from "./support/vectors.js";

const { extendChain, firstCommittee, secondCommittee, listRounds, round1, round2, round3, setClock, signRound, validChain } =
  chain;
const trustedChain = [round1, ...extendChain(round1, firstCommittee, listRounds(2, 30))];
const otherChain = [round1, ...extendChain(round1, firstCommittee, listRounds(2, 30, { price: "666" }))];
const otherRound4 = getItem(otherChain, 3);
const refusal = { code: /fork|unverifiable|unavailable/ };

for (const [name, read] of Object.entries({ ...latestReads, ...pastReads }))
  for (const [position, roundCount] of Object.entries({ "an old": 2, "a recent": 20, "a current": 30 })) {
    const trusted = trustedChain.slice(0, roundCount);
    const options = { ...setClock(30), ...withoutRetries };

    test(`a ${name} of another branch raises the alarm at ${position} checkpoint`, async (context) => {
      const client = await resumeClient(context, trusted, [await startMockNode(context, otherChain)], options);
      await assert.rejects(read(client, otherRound4), ForkError);
    });

    test(`no proxy hides the branch of a ${name} from ${position} checkpoint`, async (context) => {
      const proxies: MockOptions[] = [
        { omitsProofs: true, ...refuseRequests(/history/) },
        { omitsProofs: true, ...refuseRequests(/history/, 503, "syncing") },
        { selectBackend: ({ pathname }) => (/history|prices/.test(pathname) ? trustedChain : otherChain) },
        { selectBackend: ({ pathname }) => (/history/.test(pathname) ? trustedChain : otherChain), omitsProofs: true },
      ];
      for (const proxy of proxies) {
        const client = await resumeClient(context, trusted, [await startMockNode(context, otherChain, proxy)], options);
        const result = read(client, otherRound4);
        const snapshot = await result.catch(() => assert.rejects(result, refusal));
        if (snapshot) assert.equal(snapshot.hash, getItem(trustedChain, snapshot.round - 1).hash);
      }
    });
  }

test("the current committee's forged round inside an honest history raises the alarm", async (context) => {
  const client = await resumeClient(context, trustedChain, [await startMockNode(context, trustedChain.with(3, otherRound4))]);
  await assert.rejects(client.getRound(4), ForkError);
});

test("a header that keeps the checkpoint but rewrites its history raises the alarm", async (context) => {
  const trusted = signRound(round1, 2, firstCommittee, { header: { history_root: ZERO_HASH } });
  const url = await startMockNode(context, extendChain(trusted, firstCommittee, [[3], [4]]));
  const checkpoint = await createCheckpoint(context, [trusted], { omitsProofs: true });
  await assert.rejects(createClient([url], { checkpoint, ...setClock(4) }).client.getLatestRound(), ForkError);
});

test("a subscription yields no round after the point at which its endpoint's branch leaves", async (context) => {
  const urls = [await startMockNode(context, otherChain), await startMockNode(context, trustedChain, refuseRequests(/stream/))];
  const client = await resumeClient(context, trustedChain, urls);
  await assert.rejects(async () => {
    for await (const snapshot of client.subscribe({ from: 1 })) assert.equal(snapshot.hash, round1.hash);
  }, ForkError);
});

test("after an alarm, the exported checkpoint works on its own branch without an edit", async (context) => {
  const first = await resumeClient(context, trustedChain.slice(0, 2), [await startMockNode(context, otherChain)], setClock(30));
  await first.completeForkChecks();
  await assert.rejects(first.getLatestRound(), ForkError);
  await assert.rejects(first.completeForkChecks(), ForkError);
  const options = { checkpoint: first.exportCheckpoint(), ...setClock(30) };
  assert.equal((await createClient([await startMockNode(context, trustedChain)], options).client.getLatestRound()).round, 30);
});

const otherCommittee = chain.createCommittee(31, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
const otherHandover = signRound(round1, 2, firstCommittee, { next: otherCommittee });
const lateHandover = signRound(getItem(otherChain, 1), 3, firstCommittee, { next: secondCommittee });
const otherTerm = extendChain(otherHandover, otherCommittee, [[3], [4], [5], [8]]);

// Only the first branch has a certificate of a committee in office. Leaked keys could have forged the others.
for (const [name, rounds, code] of [
  ["later", [lateHandover, ...extendChain(lateHandover, secondCommittee, [[4], [5], [8]])], "fork"],
  ["missing", otherChain.slice(0, 8), "unverifiable"],
  ["to another committee", [otherHandover, ...otherTerm], "unverifiable"],
  ["uncertified", [{ ...otherHandover, certificate: round2.certificate }, ...otherTerm], "unverifiable"],
] satisfies [string, Round[], string][]) {
  test(`a branch whose handover is ${name} has code ${code}`, async (context) => {
    const client = await resumeClient(context, [round1, round2, round3], [await startMockNode(context, rounds)], setClock(8));
    await assert.rejects(client.getLatestRound(), { code });
  });
}

test("a damaged checkpoint raises no fork", async (context) => {
  // The checkpoint is an ancestor of the latest round, a handover, its parent, and that round itself.
  for (const roundCount of [3, 4, 5, 6]) {
    const checkpoint = JSON.parse(await createCheckpoint(context, validChain.slice(0, roundCount))) as Checkpoint;
    checkpoint.header.timestamp_ms++;
    const { client } = createClient([await startMockNode(context, validChain)], { checkpoint: JSON.stringify(checkpoint) });
    await assert.rejects(client.getLatestRound(), { code: "unverifiable", message: /checkpoint is damaged/ });
  }
});

test("neither an authentic round of another height nor an uncertified one raises the alarm", async (context) => {
  let answer = round1;
  const mock: MockOptions = {
    intercept: ({ pathname }, response) => pathname.includes("rounds/") && Boolean(response.end(JSON.stringify(answer))),
  };
  const client = await resumeClient(context, trustedChain, [await startMockNode(context, trustedChain, mock)]);
  for (answer of [round1, getItem(trustedChain, 4), { ...otherRound4, certificate: round1.certificate }]) {
    await assert.rejects(client.getRound(4), { code: "unverifiable" });
    await assert.rejects(client.getLatestRound(), { code: /unverifiable|unavailable/ });
  }
});

test("checkAge of an earlier snapshot throws the fork", async (context) => {
  const rounds = [...trustedChain];
  const { client } = createClient([await startMockNode(context, rounds)], setClock(30));
  const snapshot = await client.getLatestRound();
  rounds.splice(0, Infinity, ...otherChain);
  await assert.rejects(client.getLatestRound(), ForkError);
  assert.throws(snapshot.checkAge.bind(snapshot), ForkError);
});
