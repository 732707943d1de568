import { decodeFrames } from "./decode.js";

/**
 * @import { Result, Reveals, Round } from "./decode.js"
 * @typedef {object} Status
 * @property {string} state
 * @property {boolean} stale
 * @property {number} latest_round
 * @property {number} connected_weight
 * @property {number} total_weight
 * @property {number} time_ms
 * @property {number} period_ms
 * @property {number} max_clock_skew_ms
 * @property {string} network_id
 * @property {string} network_name
 * @typedef {{members: {name: string, weight: number}[], pairs: string[]}} Committee
 * @typedef {Round & {committee: Committee, reveals: Reveals | undefined, byteCount: number}} Snapshot
 * @typedef {Pick<Round, "round" | "timestampMs" | "committeeHash" | "counted"> & {result: Result}} Point
 * @typedef {object} JsonRound
 * @property {number} round
 * @property {number} timestamp_ms
 * @property {string} committee_hash
 * @property {string} counted
 * @property {[NonNullable<Result> & {status: string}]} prices
 */

const STATUS_TIMEOUT_MS = 5000;
const DATA_TIMEOUT_MS = 30_000;

/** @param {string} path @param {number} timeoutMs */
async function fetchResponse(path, timeoutMs = DATA_TIMEOUT_MS) {
  // Rounds are cacheable forever, but a new devnet can reuse the origin of an old one.
  const response = await fetch(`v1/${path}`, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response;
}

/** @param {string} path @param {number} [timeoutMs] @returns {Promise<unknown>} */
const fetchJson = async (path, timeoutMs) => (await fetchResponse(path, timeoutMs)).json();

export const fetchStatus = async () => /** @type {Status} */ (await fetchJson("status", STATUS_TIMEOUT_MS));

/**
 * @param {number} roundNumber A published round.
 * @param {boolean} includeReveals
 * @param {Snapshot | undefined} previous Supplies the committee if it is unchanged.
 * @returns {Promise<Snapshot>}
 */
export async function fetchSnapshot(roundNumber, includeReveals, previous) {
  const path = includeReveals ? `rounds?from=${roundNumber}&limit=1&transcripts=true&` : `rounds/${roundNumber}?`;
  const buffer = await (await fetchResponse(`${path}format=binary`)).arrayBuffer();
  const round = decodeFrames(buffer, includeReveals);
  const committee =
    previous?.committeeHash === round.committeeHash
      ? previous.committee
      : /** @type {Committee} */ (await fetchJson(`committees/${round.committeeHash}`));
  return { ...round, committee, byteCount: buffer.byteLength };
}

/** Omits the rounds that do not list `pair`. @param {string} pair @param {number} from @param {number} to Inclusive. @returns {Promise<Point[]>} */
export async function fetchHistory(pair, from, to) {
  const path = `rounds?from=${from}&limit=${to - from + 1}&pairs=${encodeURIComponent(pair)}`;
  const { rounds } = /** @type {{rounds: JsonRound[]}} */ (await fetchJson(path));
  return rounds
    .filter(({ round, prices: [{ status }] }) => round <= to && (status === "priced" || status === "no_price"))
    .map(({ round, timestamp_ms, committee_hash, counted, prices: [{ status, price, low, high }] }) => ({
      round,
      timestampMs: timestamp_ms,
      committeeHash: committee_hash,
      counted,
      result: status === "priced" ? { price, low, high } : undefined,
    }));
}

/** @param {Snapshot | undefined} snapshot @param {string} pair */
export const findResult = (snapshot, pair) => snapshot?.results[snapshot.committee.pairs.indexOf(pair)];
