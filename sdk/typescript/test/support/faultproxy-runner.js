// Runs the reads of one case of internal/faulttest/faultproxy on the built package: the case on stdin, the outcomes on stdout.
// It is JavaScript, so that no compiler adds to the peak memory.
import { readFile } from "node:fs/promises";
import { json } from "node:stream/consumers";
import { GapError, OracleClient, OracleError, StaleError, UnavailableError } from "@pico-markets/oracle";

/**
 * @import { Average, Snapshot } from "@pico-markets/oracle"
 * @typedef {{method: string, pair: string} & Record<"round" | "limit" | "time_ms" | "from_ms" | "to_ms" | "window_ms", number>} Read
 * @typedef {{genesis: string, network_id: string, checkpoint: string, endpoints: string[], reads: Read[]}} Configuration
 * @typedef {Configuration & {now_ms: number, request_timeout_ms: number}} TestCase
 * @typedef {{signal: AbortSignal, stopTimer: () => void}} ReadContext
 */

/** @param {{round: number, value: string}} price */
const formatPrice = ({ round, value }) => `${round}:${value}`;
/** @param {Average} average */
const formatAverage = ({ coveredMs, value }) => `${coveredMs}:${value ?? ""}`;

/** @param {OracleClient} client @param {AbortSignal} signal */
async function waitForFreshRound(client, signal) {
  const view = client.openView();
  try {
    for (;;) {
      const snapshot = await view.waitForRound(0, { signal }).catch((/** @type {unknown} */ error) => {
        if (!(error instanceof StaleError || error instanceof UnavailableError)) throw error;
      });
      if (snapshot) return snapshot;
    }
  } finally {
    view.close();
  }
}

/** Only the first page is timed, because an endpoint may return fewer rounds. @param {OracleClient} client @param {Read} read @param {ReadContext} context */
async function readLastOfRange(client, { round, limit }, { signal, stopTimer }) {
  const snapshots = await client.getRounds(round, limit, { signal });
  stopTimer();
  const getLast = () => /** @type {Snapshot} */ (snapshots.at(-1));
  while (snapshots.length < limit) snapshots.push(...(await client.getRounds(getLast().round + 1, limit - snapshots.length)));
  return getLast();
}

/** @param {OracleClient} client @param {Read} read @param {ReadContext} context @returns {Promise<string>} */
async function runRead(client, read, context) {
  const { pair, round } = read;
  const options = { signal: context.signal };
  switch (read.method) {
    case "getLatestRound":
      return formatPrice((await client.getLatestRound(options)).getPrice(pair));
    case "getPrice":
    case "getLastPrice":
    case "getRate":
      return formatPrice(await client[read.method](pair, options));
    case "getPriceAt":
      return formatPrice(await client.getPriceAt(pair, round, options));
    case "getPriceAtTime":
      return formatPrice(await client.getPriceAtTime(pair, read.time_ms, options));
    case "getRounds":
      return formatPrice((await readLastOfRange(client, read, context)).getHistoricalPrice(pair));
    case "getAverage":
      return formatAverage(await client.getAverage(pair, read.from_ms, read.to_ms, options));
    case "getRecentAverage":
      return formatAverage(await client.getRecentAverage(pair, read.window_ms, options));
    case "readCandles":
      for await (const { close } of client.readCandles(pair, read.from_ms, read.to_ms, read.to_ms - read.from_ms, options))
        if (close) return formatPrice({ round: close.round, value: close.price });
      return "";
    case "getPairs": {
      const listings = (await client.getPairs(options)).filter(({ status }) => status !== "delisted");
      return listings.map((listing) => `${listing.pair}=${listing.status}`).join();
    }
    case "view":
      return formatPrice((await waitForFreshRound(client, context.signal)).getPrice(pair));
    case "subscribe":
      for await (const snapshot of client.subscribe({ from: round, ...options })) return formatPrice(snapshot.getPrice(pair));
  }
  throw new TypeError(`method ${read.method} is unknown`);
}

/** @param {unknown} error @param {AbortSignal} signal */
function describeFailure(error, signal) {
  const code = error instanceof OracleError ? error.code : signal.aborted ? "timeout" : "error";
  return { code, value: error instanceof GapError ? formatAverage(error.average) : "", message: String(error) };
}

/** @param {TestCase} testCase @param {Read} read */
async function measureRead({ genesis, network_id, checkpoint, endpoints, now_ms, request_timeout_ms }, read) {
  const options = { genesis, networkId: network_id, checkpoint: checkpoint || undefined, endpoints };
  const client = new OracleClient({ ...options, now: () => now_ms, requestTimeoutMs: request_timeout_ms });
  const signal = AbortSignal.timeout(3 * request_timeout_ms);
  const startMs = performance.now();
  /** @type {number | undefined} */
  let endMs;

  const outcome = await runRead(client, read, { signal, stopTimer: () => (endMs = performance.now()) }).then(
    (value) => ({ code: "ok", value }),
    (/** @type {unknown} */ error) => describeFailure(error, signal),
  );
  return { ...outcome, duration_ms: Math.round((endMs ?? performance.now()) - startMs) };
}

/** Unlike `process.resourceUsage().maxRSS`, VmHWM is not inherited from the parent process. */
async function readPeakMemoryBytes() {
  return 1024 * Number(/VmHWM:\s*(\d+) kB/.exec(await readFile("/proc/self/status", "utf8"))?.[1]);
}

const testCase = /** @type {TestCase} */ (await json(process.stdin));
const outcomes = await Promise.all(testCase.reads.map((read) => measureRead(testCase, read)));
// A probe or a fork check can still wait for the lying endpoint.
process.stdout.write(JSON.stringify({ peak_memory_bytes: await readPeakMemoryBytes(), outcomes }), () => process.exit());
