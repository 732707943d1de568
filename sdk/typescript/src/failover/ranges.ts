// Reads of consecutive rounds from one endpoint.
import type { AverageInput } from "../chain/average.js";
import { checkExtends, checkFirstFrom, checkHash, followsRestart, isUncertified } from "../chain/header.js";
import { computeRoundLength, MAX_JSON_LENGTH } from "../chain/json.js";
import { extractHeader, type Header, MAX_RANGE_ROUNDS, type Pairs, type Round } from "../chain/schema.js";
import { ignoreEndpointError, type Source } from "../transport/endpoint.js";
import { fetchPage, fetchRound } from "../transport/routes.js";
import type { Snapshot } from "../trust/snapshot.js";
import { runWithTimeout, TimeoutError, yieldToEventLoop } from "../util/cancellation.js";
import { BeforeFirstRoundError, NotPublishedError, UnknownError, UnverifiableError } from "../util/errors.js";
import { requestFromAny } from "./hedging.js";
import { type RoundSelection, selectResult, type Verifier } from "./verifier.js";

/** Bounds the results of all pairs in the rounds of one request. A node reads them all, also for one pair. */
const MAX_PAGE_RESULT_COUNT = 1 << 20;
/** Divides the rounds of a page after a timeout. */
const PAGE_SHRINK_FACTOR = 8;

/** At most `limit` rounds from round `from` on. */
type NumberRange = RoundSelection & { from: number; limit: number };
/** From the round in force at `fromMs` to the first at `toMs` or later. */
type TimeRange = RoundSelection & { fromMs: number; toMs: number };

/** A header of the chain. The base of a restart has no `snapshot` if no endpoint has supplied its own certificate. */
export interface RangeEntry {
  header: Header;
  snapshot: Snapshot | undefined;
}

function checkRangeStart(first: Header, second: Header | undefined, range: NumberRange | TimeRange): void {
  if ("from" in range) checkFirstFrom(first, range.from);
  else if ((first.timestamp_ms > range.fromMs && first.previous_round > 0) || (second && second.timestamp_ms <= range.fromMs))
    throw new UnverifiableError(`round ${first.round} is not the newest at time ${range.fromMs}`);
}

/** Returns how many rounds of any known committee fit in one response, which a node can read well within the timeout. */
function computePageLimit({ trust }: Verifier, pairs: Pairs): number {
  const limits = [...trust.committees.values()].flatMap((committee) => [
    MAX_JSON_LENGTH / computeRoundLength(committee.members.length, (pairs ?? committee.pairs).length, pairs !== undefined),
    MAX_PAGE_RESULT_COUNT / committee.pairs.length,
  ]);
  return Math.floor(Math.min(MAX_RANGE_ROUNDS, ...limits));
}

const isRequestTimeout = (error: unknown, { signal }: Source) =>
  signal?.aborted !== true && error instanceof Error && error.cause instanceof TimeoutError;

/** Asks all endpoints at once for the certificate of the verified `base`, because the one that has served it can withhold that. */
function findCertifiedBase(verifier: Verifier, source: Source, base: Round, selection: RoundSelection) {
  const readBase = async (anySource: Source) => {
    const answer = await fetchRound(anySource, selection.pairs, { round: base.round });
    if (answer.round.hash !== base.hash) throw new UnverifiableError(`round ${base.round} does not have hash ${base.hash}`);
    await verifier.certificates.verifyFinal(answer.round, anySource);
    return verifier.verifyResults({ ...selection, ...answer }, anySource);
  };
  const endpointSet = { ...verifier.endpointSet, hedgeDelayMs: 0 };
  return runWithTimeout(source.signal, endpointSet.requestTimeoutMs / 2, (signal) =>
    requestFromAny(endpointSet, { ...source, signal }, readBase),
  ).catch((error: unknown) => {
    // The timeout of the caller does not show that the base is uncertified.
    source.signal?.throwIfAborted();
    ignoreEndpointError(error);
    return undefined;
  });
}

/** Verifies consecutive rounds by the proof of the last: its hash links prove the others, except for the base of a restart. */
async function verifyPage(verifier: Verifier, source: Source, rounds: Round[], selection: RoundSelection): Promise<RangeEntry[]> {
  const entries: RangeEntry[] = [];
  let child: Round | undefined;
  for (const round of rounds.toReversed()) {
    await yieldToEventLoop(source.signal);
    if (child === undefined) await verifier.verifyPastHeader(round, source);
    else {
      checkHash(round);
      checkExtends(child, round);
      const isBase = followsRestart(child) || isUncertified(round) || verifier.trust.isHandoverBase(round);
      if (isBase) await verifier.certificates.verifyLink(round, source);
    }
    child = round;
    const snapshot = isUncertified(round)
      ? await findCertifiedBase(verifier, source, round, selection)
      : await verifier.verifyResults({ round, ...selection }, source);
    entries.push({ header: snapshot?.header ?? extractHeader(round), snapshot });
  }
  return entries.reverse();
}

/** Yields consecutive verified rounds, from as many pages as it takes. Throws NotPublishedError if a time range is not final. */
export async function* readRange(verifier: Verifier, source: Source, range: NumberRange | TimeRange): AsyncGenerator<RangeEntry> {
  const { pairs } = range;
  const toMs = "toMs" in range ? range.toMs : Infinity;
  let remainingCount = "limit" in range ? range.limit : Infinity;
  // Timestamps are about a period apart, and a window needs a round on each side. If it has more, another page follows.
  const windowRoundCount = "toMs" in range ? Math.ceil((range.toMs - range.fromMs) / verifier.genesis.periodMs) + 3 : Infinity;
  let last: Round | undefined;
  let loweredLimit = Infinity;
  while (remainingCount > 0 && (last?.timestamp_ms ?? -1) < toMs) {
    const limit = Math.min(remainingCount, windowRoundCount, loweredLimit, computePageLimit(verifier, pairs));
    const start = last ? { from: last.round + 1 } : "from" in range ? { from: range.from } : { from_ms: range.fromMs };
    const query = { ...start, to_ms: "toMs" in range ? Math.max(toMs - 1, range.fromMs) : undefined, pairs };
    const fetchRounds = (count: number) =>
      verifier.fetchWithProof(source, (treeQuery) =>
        fetchPage(source, { ...query, ...treeQuery, ...verifier.proofQuery }, count),
      );
    // A page is repeated only once, so a hung endpoint costs two timeouts.
    const { rounds, isFull } = await fetchRounds(limit).catch((error: unknown) => {
      if (limit < 2 * PAGE_SHRINK_FACTOR || !isRequestTimeout(error, source)) throw error;
      loweredLimit = Math.floor(limit / PAGE_SHRINK_FACTOR);
      return fetchRounds(loweredLimit);
    });
    const [first, second] = rounds;
    if (first === undefined) break;
    if (last === undefined) checkRangeStart(first, second, range);
    else checkExtends(first, last);
    // A first page of one round cannot show that the range starts too early.
    if (last && "fromMs" in range && last.timestamp_ms <= range.fromMs) checkRangeStart(last, first, range);
    yield* await verifyPage(verifier, source, rounds, range);
    last = rounds.at(-1);
    remainingCount -= rounds.length;
    // A short page ends at the endpoint's latest round. Asking again would let it stretch the read by a timeout per round.
    if (!isFull) break;
  }
  if ("from" in range && last === undefined) throw new NotPublishedError(`round ${range.from} is not published`);
  if ("toMs" in range && (last?.timestamp_ms ?? -1) < toMs)
    throw new NotPublishedError(`no round with a timestamp of ${toMs} or more is published, so the answer is not final`);
}

/** Returns 1 to `limit` consecutive rounds from round `from` on. */
export async function readRounds(verifier: Verifier, source: Source, range: NumberRange): Promise<RangeEntry[]> {
  const entries: RangeEntry[] = [];
  for await (const entry of readRange(verifier, source, range)) entries.push(entry);
  return entries;
}

/** Returns the newest round with a timestamp of at most `timeMs`, or the certified proof that there is none, or that it is unknown. */
export async function readRoundAtTime(verifier: Verifier, source: Source, timeMs: number, selection: RoundSelection) {
  let newest: RangeEntry | undefined;
  for await (const entry of readRange(verifier, source, { fromMs: timeMs, toMs: timeMs, ...selection })) {
    const { timestamp_ms, previous_round, incarnation, round } = entry.header;
    if (timestamp_ms <= timeMs) newest = entry;
    // As in an average, a round counts for one period if the next one may be lost. An uncertified header proves no gap before it.
    else if (newest && round > previous_round + 1 && timeMs >= newest.header.timestamp_ms + verifier.genesis.periodMs) {
      if (previous_round + 1 < incarnation) return new UnknownError(previous_round + 1, round);
      if (entry.snapshot === undefined) return new UnknownError(previous_round + 1, undefined);
    }
  }
  if (newest === undefined) return new BeforeFirstRoundError(`time ${timeMs} precedes the first round`);
  return newest.snapshot ?? new UnknownError(newest.header.round, undefined);
}

/** Returns the rounds from the one in force at `fromMs` to the first at `toMs` or later. */
export async function readAverageInputs(verifier: Verifier, source: Source, pair: string, fromMs: number, toMs: number) {
  const inputs: AverageInput[] = [];
  for await (const { header, snapshot } of readRange(verifier, source, { fromMs, toMs, ...selectResult(pair) })) {
    // The strings of a whole header would keep each response in memory.
    const { round, timestamp_ms, incarnation } = header;
    const price = snapshot?.findHistoricalPrice(pair)?.value;
    const gapReason = snapshot === undefined ? "unknown" : snapshot.isListed(pair) ? "no_price" : "not_listed";
    inputs.push({ header: { round, timestamp_ms, incarnation }, price, gapReason });
  }
  return inputs;
}
