// Counts the requests, response bytes and time of single reads, and fails if one exceeds its limits.
// `npm run test:costs` runs it inside a Go test, which serves a long history and describes it in the ORACLE_* variables.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { readFile } from "node:fs/promises";
import { OracleClient, type Price, StaleError } from "../src/index.js";

const SAMPLE_COUNT = 20;
const MAX_REQUEST_COUNT = 3;
const MAX_BYTE_COUNT = 16_000;
/** No later committee records such a delisting, so its proof consists of the committees of version 1. */
const UNINDEXED_READ = "last price, delisted in format 1";

const getVariable = (name: string) => process.env[`ORACLE_${name}`] ?? assert.fail(`ORACLE_${name} is not set`);
const url = getVariable("URL");
const [lastFormat1Round, latestRound] = [Number(getVariable("LAST_FORMAT1_ROUND")), Number(getVariable("LATEST_ROUND"))];
const options = {
  genesis: await readFile(getVariable("GENESIS_FILE"), "utf8"),
  checkpoint: await readFile(getVariable("CHECKPOINT_FILE"), "utf8"),
  endpoints: [url],
  now: () => Number(getVariable("NOW_MS")),
};

const totals = { requests: 0, bytes: 0 };
const uncountedFetch = fetch;
globalThis.fetch = async (...parameters) => {
  const response = await uncountedFetch(...parameters);
  const body = await response.arrayBuffer();
  totals.requests++;
  totals.bytes += body.byteLength + [...response.headers].reduce((sum, field) => sum + field.join(": ").length + 2, 0);
  return new Response(body, response);
};

async function fetchPrice(path: string) {
  const response = await uncountedFetch(`${url}/v1/prices/${path}`);
  return (await response.json()) as { round: number; timestamp_ms: number; price: string };
}

/** `selectPath` gives the node's own answer, which `read` must match. */
interface Read {
  selectPath: () => string;
  read: (client: OracleClient, expected: { round: number; timestamp_ms: number }) => Promise<Price>;
}

const reads: Record<string, Read> = {};
const formats = { 1: [1, lastFormat1Round + 1], 2: [lastFormat1Round + 1, latestRound - 1] } as const;
for (const [format, [from, to]] of Object.entries(formats)) {
  const selectPath = () => `BTC-USD?round=${randomInt(from, to)}`;
  reads[`price by round, format ${format}`] = { selectPath, read: (client, { round }) => client.getPriceAt("BTC-USD", round) };
  reads[`price by time, format ${format}`] = {
    selectPath,
    read: (client, { timestamp_ms }) => client.getPriceAtTime("BTC-USD", timestamp_ms + 1000),
  };
}
for (const [name, pair] of Object.entries({
  "last price, current": "BTC-USD",
  "last price, lost in format 1": "T1-USD",
  "last price, lost in format 2": "T2-USD",
  [UNINDEXED_READ]: "T3-USD",
  "last price, delisted in format 2": "T4-USD",
})) {
  const getStalePrice = (error: unknown) => {
    if (error instanceof StaleError) return error.snapshot.getHistoricalPrice(pair);
    throw error;
  };
  reads[name] = {
    selectPath: () => `${pair}?last_priced=true`,
    read: (client) => client.getLastPrice(pair).catch(getStalePrice),
  };
}

// Each sample has a new client. Its checkpoint is one round behind, and it has the exported committee or loads it.
const creator = new OracleClient(options);
await creator.getPrice("BTC-USD");
const committees = { "with committee": creator.exportCommittee(), "without committee": undefined };
for (const [name, { selectPath, read }] of Object.entries(reads)) {
  for (const [state, committee] of Object.entries(committees)) {
    const samples: (typeof totals & { ms: number })[] = [];
    while (samples.length < SAMPLE_COUNT) {
      const client = new OracleClient({ ...options, committee });
      const expected = await fetchPrice(selectPath());
      Object.assign(totals, { requests: 0, bytes: 0 });
      const startMs = performance.now();
      const price = await read(client, expected);
      samples.push({ ...totals, ms: Math.round(performance.now() - startMs) });
      assert.deepEqual([price.round, price.value], [expected.round, expected.price], name);
    }
    const sortValues = (unit: "requests" | "bytes" | "ms") => Float64Array.from(samples, (sample) => sample[unit]).sort();
    const [requestCount = NaN, byteCount = NaN] = [sortValues("requests").at(-1), sortValues("bytes").at(-1)];
    const medianMs = String(sortValues("ms")[SAMPLE_COUNT >> 1]);
    console.log(`${name}, ${state}: at most ${requestCount} requests and ${byteCount} bytes, median ${medianMs} ms`);
    if (committee !== undefined && name !== UNINDEXED_READ)
      assert.ok(requestCount <= MAX_REQUEST_COUNT && byteCount <= MAX_BYTE_COUNT, `${name} exceeds its limits`);
  }
}
