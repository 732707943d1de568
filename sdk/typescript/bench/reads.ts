// Usage: npm run bench -- GENESIS_FILE URL...
// Times the SDK with default options against running nodes, and checks each answer against a second client's round.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setImmediate, setTimeout } from "node:timers/promises";
import { GapError, OracleClient, type Price, type Snapshot } from "../src/index.js";

const RUN_COUNT = 3;
const DURATION_MS = 3000;
const SAMPLE_COUNT = 65_536;
const READS_PER_SECOND = 20_000;

const [genesisFile = "genesis.json", ...endpoints] = process.argv.slice(2);
const genesis = await readFile(genesisFile, "utf8");
const client = new OracleClient({ genesis, endpoints });
const reference = new OracleClient({ genesis, endpoints, networkId: client.networkId });
const latest = await reference.getLatestRound();

/** Draws pairs with a probability of about 1/rank. The names are copies, as those of a caller's own records are. */
const pairs = Array.from({ length: SAMPLE_COUNT }, () => {
  const pair = latest.pairs[Math.floor((latest.pairs.length + 1) ** Math.random()) - 1] ?? "";
  return Buffer.from(pair).toString();
});
const listValues = (snapshot: Snapshot) => pairs.map((pair) => snapshot.getHistoricalPrice(pair).value);

async function measureView(): Promise<string> {
  const view = client.openView();
  await view.waitForRound();
  let [readCount, elapsedMs] = [0, 0];
  while (elapsedMs < DURATION_MS) {
    const { round } = view.getLatestRound();
    const startMs = performance.now();
    const values = pairs.map((pair) => view.getPrice(pair).value);
    elapsedMs += performance.now() - startMs;
    readCount += values.length;
    assert.deepEqual(values, listValues(await reference.getRound(round)));
    await setImmediate();
  }
  view.close();
  return `${(readCount / elapsedMs / 1000).toFixed(1)} million reads/s`;
}

/** Starts reads on a fixed schedule, and counts latency from the scheduled time. */
async function measureRemoteReads(): Promise<string> {
  const reads: Promise<[Price, number]>[] = [];
  const startMs = performance.now();
  for (const [index, pair] of pairs.entries()) {
    const scheduledMs = startMs + (1000 * index) / READS_PER_SECOND;
    while (performance.now() < scheduledMs) await setTimeout(1);
    reads.push(client.getPrice(pair).then((price) => [price, performance.now() - scheduledMs]));
  }
  const results = await Promise.all(reads);
  for (const [index, [price]] of results.entries())
    assert.deepEqual(price, (await reference.getRound(price.round)).getHistoricalPrice(pairs[index] ?? ""));
  const latencies = Float64Array.from(results, ([, latencyMs]) => latencyMs).sort();
  const getQuantile = (fraction: number) => latencies[Math.floor(fraction * latencies.length)]?.toFixed(0) ?? "";
  return `p50 ${getQuantile(0.5)} ms, p99 ${getQuantile(0.99)} ms`;
}

async function measureCall(call: () => Promise<string>): Promise<string> {
  const startMs = performance.now();
  const description = await call();
  return `${(performance.now() - startMs).toFixed(0)} ms (${description})`;
}

const [pair = ""] = latest.pairs;
async function readAverage(): Promise<string> {
  const { roundCount } = await client.getRecentAverage(pair, 3_600_000).catch((error: unknown) => {
    if (error instanceof GapError) return error.average;
    throw error;
  });
  return `${roundCount} rounds`;
}

const readRange = async () =>
  `${(await client.getRounds(Math.max(1, latest.round - 999), 1000, { pairs: [pair] })).length} rounds`;
const readAtTime = async () =>
  `round ${(await client.getPriceAtTime(pair, latest.timestampMs - Math.floor(60_000 * Math.random()))).round}`;
const benchmarks = {
  "local view": measureView,
  [`${READS_PER_SECOND} getPrice calls/s`]: measureRemoteReads,
  "one pair over 1,000 rounds": () => measureCall(readRange),
  "1-hour average": () => measureCall(readAverage),
  "price at a time": () => measureCall(readAtTime),
};
for (const [name, measure] of Object.entries(benchmarks))
  for (let run = 0; run < RUN_COUNT; run++) console.log(`${name}: ${await measure()}`);
