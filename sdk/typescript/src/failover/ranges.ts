import { type Average, Averager } from "../chain/average.js";
import { yieldToEventLoop } from "../util/cancellation.js";
import type { Query, Source } from "../transport/endpoint.js";
import { BeforeFirstRoundError, NotPublishedError, UnavailableError, UnverifiableError } from "../util/errors.js";
import { checkExtends, checkFirstFrom, checkHash } from "../chain/header.js";
import { computeMaxLength, computeRoundLength, MAX_JSON_LENGTH, ResponseTooLargeError } from "../chain/json.js";
import { type Header, MAX_RANGE_ROUNDS, rangeSchema, type Round } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";

/** At most `limit` rounds from a number on, or from the round in force at `fromMs` to the first at `toMs` or later. */
type Range = { from: number; limit: number } | { fromMs: number; toMs: number };

function checkRangeStart(first: Round, second: Header | undefined, range: Range): void {
  if ("from" in range) {
    checkFirstFrom(first, range.from);
    return;
  }
  if (first.timestamp_ms > range.fromMs && first.previous_round > 0) throw createNotNewestError(first, range.fromMs);
  if (second !== undefined) checkNotSuperseded(first, second, range.fromMs);
}

function checkNotSuperseded(header: Header, successor: Header, timeMs: number): void {
  if (successor.timestamp_ms <= timeMs) throw createNotNewestError(header, timeMs);
}

function createNotNewestError({ round }: Header, timeMs: number): UnverifiableError {
  return new UnverifiableError(`round ${round} is not the newest at time ${timeMs}`);
}

/** Returns how many rounds of any known committee fit in one response. */
function computePageLimit({ committees }: Verifier, pairs: string[] | undefined): number {
  const roundLengths = committees.map((committee) =>
    computeRoundLength(committee.members.length, (pairs ?? committee.pairs).length, pairs !== undefined),
  );
  return Math.min(MAX_RANGE_ROUNDS, Math.floor(MAX_JSON_LENGTH / Math.max(...roundLengths)));
}

/** Lowers `limit` while the response is too large, because a committee that is not loaded yet can be larger than the known ones. */
async function fetchPage(
  source: Source,
  query: Query & { pairs: string[] | undefined },
  limit: number,
): Promise<{ rounds: Round[]; isFull: boolean }> {
  try {
    const maxLength = computeMaxLength(limit, query.pairs);
    const { rounds } = await source.endpoint.getJson(rangeSchema, "rounds", { ...query, limit }, source.signal, maxLength);
    if (rounds.length > limit) throw new UnverifiableError(`range has ${rounds.length} rounds, expected at most ${limit}`);
    return { rounds, isFull: rounds.length === limit };
  } catch (error) {
    if (!(error instanceof ResponseTooLargeError) || limit === 1) throw error;
    return fetchPage(source, query, Math.ceil(limit / 8));
  }
}

/** Returns the headers from round `from` to round `to`, with checked hashes and links but unverified certificates. Only the first can exceed `to`. */
export async function fetchLinkedHeaders(
  verifier: Verifier,
  source: Source,
  from: number,
  to: number,
  pairs = verifier.probePairs,
): Promise<[Round, ...Round[]]> {
  const headers: Round[] = [];
  for (let nextRound = from; nextRound <= to;) {
    const limit = Math.min(to - nextRound + 1, computePageLimit(verifier, pairs));
    const { rounds, isFull } = await fetchPage(source, { from: nextRound, pairs }, limit);
    for (const round of rounds) {
      await yieldToEventLoop(source.signal);
      checkHash(round);
      const parent = headers.at(-1);
      if (parent === undefined) checkFirstFrom(round, from);
      else checkExtends(round, parent);
      headers.push(round);
      nextRound = round.round + 1;
    }
    // Short pages would let an endpoint stretch a read by a timeout per round.
    if (!isFull && nextRound <= to)
      throw new UnavailableError(`range ends before round ${nextRound}, expected the rounds up to ${to}`);
  }
  return headers.filter((header, index) => index === 0 || header.round <= to) as [Round];
}

/** Yields consecutive verified rounds, from as many pages as it takes. Throws NotPublishedError if a time range is not final. */
async function* readRange(
  verifier: Verifier,
  source: Source,
  range: Range,
  pairs: string[] | undefined,
): AsyncGenerator<Snapshot> {
  const toMs = "toMs" in range ? range.toMs : Infinity;
  let remainingCount = "limit" in range ? range.limit : Infinity;
  // Timestamps are about a period apart, and a window needs a round on each side. If it has more, another page follows.
  const windowRoundCount = "toMs" in range ? Math.ceil((range.toMs - range.fromMs) / verifier.genesis.periodMs) + 3 : Infinity;
  let last: Round | undefined;
  while (remainingCount > 0 && (last?.timestamp_ms ?? -1) < toMs) {
    const limit = Math.min(remainingCount, windowRoundCount, computePageLimit(verifier, pairs));
    const start = last ? { from: last.round + 1 } : "from" in range ? { from: range.from } : { from_ms: range.fromMs };
    const query = { ...start, to_ms: "toMs" in range ? Math.max(toMs - 1, range.fromMs) : undefined, pairs };
    const { rounds, isFull } = await fetchPage(source, query, limit);
    const [first, second] = rounds;
    if (first === undefined) break;
    if (last === undefined) checkRangeStart(first, second, range);
    else {
      checkExtends(first, last);
      // A first page of one round cannot show that the range starts too early.
      if ("fromMs" in range) checkNotSuperseded(last, first, range.fromMs);
    }
    const snapshots = await verifier.verifyRange(rounds, pairs, source);
    if ("fromMs" in range) for (const round of rounds) verifier.trust.checkTimestamp(round);
    yield* snapshots;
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
export async function readRounds(
  verifier: Verifier,
  source: Source,
  from: number,
  limit: number,
  pairs: string[] | undefined,
): Promise<Snapshot[]> {
  const snapshots: Snapshot[] = [];
  for await (const snapshot of readRange(verifier, source, { from, limit }, pairs)) snapshots.push(snapshot);
  return snapshots;
}

/** Returns the newest round with a timestamp of at most `timeMs`, or the certified proof that there is none. */
export async function readRoundAtTime(
  verifier: Verifier,
  source: Source,
  timeMs: number,
  pairs: string[] | undefined,
): Promise<Snapshot | BeforeFirstRoundError> {
  let newest: Snapshot | undefined;
  for await (const snapshot of readRange(verifier, source, { fromMs: timeMs, toMs: timeMs }, pairs))
    if (snapshot.header.timestamp_ms <= timeMs) newest = snapshot;
  return newest ?? new BeforeFirstRoundError(`time ${timeMs} precedes the first round`);
}

export async function readAverage(
  verifier: Verifier,
  source: Source,
  pair: string,
  fromMs: number,
  toMs: number,
): Promise<Average> {
  const averager = new Averager(verifier.genesis, pair, fromMs, toMs);
  for await (const snapshot of readRange(verifier, source, { fromMs, toMs }, [pair])) {
    const price = snapshot.findHistoricalPrice(pair)?.value;
    averager.addRound({ header: snapshot.header, price, isListed: snapshot.isListed(pair) });
  }
  return averager.computeAverage();
}
