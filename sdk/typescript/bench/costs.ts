// Usage: npm run bench:costs -- GENESIS_FILE URL
// Counts the requests, response bytes and time of single reads. Each sample has a new client that has read one latest price.
// The network needs a delisted pair. ORACLE_SDK names the index module of another release of the SDK.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import type * as sdk from "../src/index.js";

const SAMPLE_COUNT = 7;
const FIRST_PAST_ROUND = 40;

const { OracleClient, StaleError } = (await import(process.env.ORACLE_SDK ?? "../src/index.js")) as typeof sdk;
const [genesisFile = "genesis.json", url = ""] = process.argv.slice(2);
const options = { genesis: await readFile(genesisFile, "utf8"), endpoints: [url] };

const totals = { requests: 0, bytes: 0 };
const uncountedFetch = fetch;
globalThis.fetch = async (...parameters) => {
  const response = await uncountedFetch(...parameters);
  const body = await response.arrayBuffer();
  totals.requests++;
  totals.bytes += body.byteLength;
  return new Response(body, response);
};

const reference = new OracleClient(options);
const delisted = (await reference.getPairs()).find(({ status }) => status === "delisted") ?? assert.fail("no pair is delisted");
const reads: Record<string, (client: sdk.OracleClient, pastRound: number) => Promise<sdk.Price>> = {
  "past price": (client, round) => client.getPriceAt("BTC-USD", round),
  "last price": (client) =>
    client.getLastPrice(delisted.pair).catch((error: unknown) => {
      if (error instanceof StaleError) return error.snapshot.getHistoricalPrice(delisted.pair);
      throw error;
    }),
  "past round": async (client, round) => (await client.getRound(round)).getHistoricalPrice("BTC-USD"),
  "latest round": async (client) => (await client.getLatestRound()).getPrice("BTC-USD"),
};

for (const [name, read] of Object.entries(reads)) {
  const samples: (typeof totals & { ms: number })[] = [];
  for (let index = 0; index < SAMPLE_COUNT; index++) {
    const client = new OracleClient({ ...options, checkpoint: reference.exportCheckpoint() });
    const { round } = await client.getPrice("BTC-USD");
    // Each latest read then verifies a new certificate.
    while ((await reference.getPrice("BTC-USD")).round === round);
    Object.assign(totals, { requests: 0, bytes: 0 });
    const startMs = performance.now();
    const price = await read(client, FIRST_PAST_ROUND + index);
    samples.push({ ...totals, ms: Math.round(performance.now() - startMs) });
    const answer = await uncountedFetch(`${url}/v1/prices/${price.pair}?round=${price.round}`);
    assert.equal(price.value, ((await answer.json()) as { price: string }).price);
  }
  const summaries = (["requests", "bytes", "ms"] as const).map((unit) => {
    const values = Float64Array.from(samples, (sample) => sample[unit]).sort();
    return `${String(values[SAMPLE_COUNT >> 1])} ${unit} (max ${String(values.at(-1))})`;
  });
  console.log(`${name}: ${summaries.join(", ")}`);
}
