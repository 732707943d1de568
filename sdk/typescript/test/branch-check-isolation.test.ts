import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Endpoint } from "../src/transport/endpoint.js";
import { UnverifiableError } from "../src/util/errors.js";
import type { Round } from "../src/chain/schema.js";
import { TrustState } from "../src/trust/state.js";
import { Verifier } from "../src/failover/verifier.js";
import {
  extendChain,
  firstCommittee,
  genesis,
  genesisText,
  round1,
  round8,
  signRound,
  thirdCommittee,
  validChain,
} from "./support/chain.js";
import { createCheckpoint, sendError, startMockNode } from "./support/mock-node.js";

const TIMEOUT_MS = 60_000;

test("an authentic round of another height raises no alarm", { timeout: TIMEOUT_MS }, async (context) => {
  let answer: Round | undefined;
  let answerCount = 0;
  const url = await startMockNode(context, validChain, {
    intercept: ({ searchParams }, response) => {
      if (!searchParams.has("from")) return false;
      if (answer === undefined) return sendError(response, 503, "overloaded");
      answerCount++;
      response.end(JSON.stringify({ rounds: [answer] }));
      return true;
    },
  });
  const now = () => genesis.getSampleTimeMs(8);
  const trust = new TrustState(genesis, undefined, { maxCheckpointAgeMs: Infinity, trustExpiredCheckpoint: false, now });
  const verifier = new Verifier(trust, TIMEOUT_MS);
  // This header skips rounds, so it postpones the newest one before it is rejected.
  const unverifiableRound = { ...signRound(round8, 20, firstCommittee), previous_round: 19, certificate: round1.certificate };
  const createSource = () => ({ endpoint: new Endpoint(url, TIMEOUT_MS), signal: undefined });

  const refusingSource = createSource();
  for (const round of validChain) {
    await verifier.verifyHeader(round, refusingSource);
    await assert.rejects(verifier.verifyHeader(unverifiableRound, refusingSource), UnverifiableError);
  }

  // Each new endpoint answers every postponed check. The child of the newest header starts no other check.
  const unverifiableChild = { ...signRound(round8, 9, thirdCommittee), certificate: round1.certificate };
  for (answer of validChain) {
    answerCount = 0;
    const source = createSource();
    while (answerCount < validChain.length) {
      await assert.rejects(verifier.verifyHeader(unverifiableChild, source), UnverifiableError);
      trust.checkNotForked();
    }
  }
  await verifier.verifyHeader(round8, refusingSource);
});

test("a process exits although its branch checks hang", { timeout: TIMEOUT_MS }, async (context) => {
  const rounds = [round1, ...extendChain(round1, firstCommittee, [[2], [3], [4]])];
  const checkpoint = await createCheckpoint(context, [round1]);
  const latestRounds = rounds.slice(2);
  let checkCount = 0;
  const url = await startMockNode(context, rounds, {
    intercept: ({ searchParams }, response) => {
      if (searchParams.has("from")) checkCount++;
      else response.end(JSON.stringify(latestRounds.shift()));
      return true;
    },
  });

  // The first read starts the branch check, and the second repeats it.
  const options = { genesis: genesisText, checkpoint, endpoints: [url], requestTimeoutMs: 3000 };
  const program = `
    import { OracleClient } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    const client = new OracleClient({ ...${JSON.stringify(options)}, now: () => ${genesis.getSampleTimeMs(4)} });
    console.log((await client.getLatestRound()).round, (await client.getLatestRound()).round);`;
  const nodeArguments = ["--import", "tsx", "--input-type", "module", "--eval", program];
  const { stdout } = await promisify(execFile)(process.execPath, nodeArguments, { signal: context.signal });
  assert.equal(stdout, "3 4\n");
  assert.equal(checkCount, 2);
});
