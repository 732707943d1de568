import { MAX_RANGE_ROUNDS } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Signal } from "../util/cancellation.js";
import { UnavailableError, UnknownError } from "../util/errors.js";
import { readRounds } from "./ranges.js";
import type { Reader } from "./reader.js";
import { selectResult } from "./verifier.js";

const FIRST_PAGE_ROUND_COUNT = 8;
const PAGE_GROWTH = 4;

const isPriced = (snapshot: Snapshot, pair: string) => snapshot.findHistoricalPrice(pair) !== undefined;

/** A result of format 1 does not name its last priced round, so this reads the rounds of the listing before `unpriced`, newest first. */
async function searchFormat1Rounds(reader: Reader, pair: string, unpriced: Snapshot, signal: Signal) {
  for (let to = unpriced.previousRound, count = FIRST_PAGE_ROUND_COUNT; to > 0; count *= PAGE_GROWTH) {
    const [from, lastRound] = [Math.max(1, to - Math.min(count, MAX_RANGE_ROUNDS) + 1), to];
    const page = await reader.runRead(count === FIRST_PAGE_ROUND_COUNT ? "lookup" : "range", signal, async (source) => {
      const entries = await readRounds(reader.verifier, source, { from, limit: lastRound - from + 1, ...selectResult(pair) });
      if ((entries.at(-1)?.header.round ?? 0) < lastRound)
        throw new UnavailableError(`range from round ${from} ends before round ${lastRound}`);
      return entries.flatMap(({ header, snapshot }) => (header.round <= lastRound && snapshot ? snapshot : []));
    });
    const last = page.findLast((snapshot) => isPriced(snapshot, pair) || !snapshot.isListed(pair));
    if (last !== undefined) return isPriced(last, pair) ? last : undefined;
    to = page[0]?.previousRound ?? 0;
  }
  return undefined;
}

/** Returns the newest round up to `latest` that prices `pair`, in any of its listings, or undefined if it is proven that none does. */
export async function findLastPricedRound(reader: Reader, pair: string, latest: Snapshot, signal: Signal) {
  /** The base of a restart without its own certificate proves no result, so this returns its nearest certified ancestor. */
  const getRound = async (round: number | undefined): Promise<Snapshot | undefined> => {
    if (round === undefined || round === 0) return undefined;
    return reader.getRound(round, selectResult(pair), signal).catch(async (error: unknown) => {
      if (!(error instanceof UnknownError)) throw error;
      const range = { from: round, limit: 1, ...selectResult(pair) };
      const [base] = await reader.runRead("lookup", signal, (source) => readRounds(reader.verifier, source, range));
      if (base?.header.round !== round) throw error;
      return base.snapshot ?? getRound(base.header.previous_round);
    });
  };

  for (let last: Snapshot | undefined = latest; last !== undefined;) {
    if (isPriced(last, pair)) return last;
    const isListed: boolean = last.isListed(pair);
    const priced =
      isListed && last.header.format_version === 1 ? await searchFormat1Rounds(reader, pair, last, signal) : undefined;
    if (priced !== undefined) return priced;
    const namedRound: number | undefined = isListed ? last.getHistoricalResult(pair).lastPricedRound : undefined;
    last = await getRound(namedRound ?? (await reader.listings.findLastListedRound(last.round, pair, signal)));
  }
  return undefined;
}
