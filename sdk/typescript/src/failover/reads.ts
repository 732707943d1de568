import type { Committee } from "../chain/committee.js";
import { hasApiCode, type Query, type Source } from "../transport/endpoint.js";
import { PrunedError, SkippedError, StaleError, UnverifiableError } from "../util/errors.js";
import { checkFirstFrom } from "../chain/header.js";
import { computeMaxLength } from "../chain/json.js";
import { readRounds } from "./ranges.js";
import { type CertifiedHeader, pairAnswerSchema, type Round, roundSchema } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";

type RoundQuery = { round: number } | { min_round: number };

export async function fetchPair({ endpoint, signal }: Source, pair: string, query: Query): Promise<Round> {
  const answer = await endpoint.getJson(pairAnswerSchema, `prices/${pair}`, query, signal, computeMaxLength(1, [pair]));
  return { ...answer, prices: [answer] };
}

/** Gets round `query.round` or the latest one. A single pair uses the smaller, cached price endpoint. */
async function fetchRound(source: Source, pairs: string[] | undefined, query: RoundQuery): Promise<Round> {
  const { endpoint, signal } = source;
  if (pairs?.length === 1) {
    try {
      return await fetchPair(source, pairs.join(), query);
    } catch (error) {
      // These errors are unsigned. The round below proves whether its committee lists the pair.
      if (!hasApiCode(error, "unknown_pair", "delisted")) throw error;
    }
  }

  const maxLength = computeMaxLength(1, pairs);
  return "round" in query
    ? endpoint.getJson(roundSchema, `rounds/${query.round}`, { pairs }, signal, maxLength)
    : endpoint.getJson(roundSchema, "rounds/latest", { ...query, pairs }, signal, maxLength);
}

/** Returns the round, and the pairs that it was requested with. */
async function fetchSelectionOrWholeRound(
  source: Source,
  pairs: string[] | undefined,
  query: RoundQuery,
): Promise<[Round, string[] | undefined]> {
  try {
    return [await fetchRound(source, pairs, query), pairs];
  } catch (error) {
    // A node without all rounds cannot classify an unlisted pair. The whole round proves that it is not listed.
    if (pairs === undefined || !(hasApiCode(error, "syncing") || error instanceof PrunedError)) throw error;
    return [await fetchRound(source, undefined, query), undefined];
  }
}

/** Verifies the header of an answer for the latest value, which must not be older than `minRound`. */
export async function verifyLatestHeader(
  verifier: Verifier,
  source: Source,
  header: CertifiedHeader,
  minRound: number,
): Promise<Committee> {
  // An older round of another branch is a fork, not a replay, so the certificate comes first.
  const committee = await verifier.verifyHeader(header, source);
  if (header.round < minRound)
    throw new UnverifiableError(`replayed round ${header.round} is older than verified round ${minRound}`);
  return committee;
}

/** Verifies an answer for the latest round: it is fresh, and not older than `minRound`. */
export async function verifyLatestRound(
  verifier: Verifier,
  source: Source,
  round: Round,
  pairs: string[] | undefined,
  minRound: number,
): Promise<Snapshot> {
  await verifyLatestHeader(verifier, source, round, minRound);
  const snapshot = await verifier.verifyRound(round, pairs, source);
  snapshot.checkAge();
  return snapshot;
}

/**
 * `known` is a verified snapshot of `pairs`, which is returned again while it is the latest. An answer that its endpoint
 * flags as stale throws StaleError, so that the other endpoints are asked, although its snapshot may be fresh.
 */
export async function readLatestRound(
  verifier: Verifier,
  source: Source,
  pairs: string[] | undefined,
  known?: Snapshot,
): Promise<Snapshot> {
  const minRound = Math.max(verifier.newestRound, 1);
  const [round, requestedPairs] = await fetchSelectionOrWholeRound(source, pairs, { min_round: minRound });
  const isKnown = round.hash === known?.hash && known.round >= minRound && !known.isStale;
  const snapshot = isKnown ? known : await verifyLatestRound(verifier, source, round, requestedPairs, minRound);
  if (round.stale) throw new StaleError(snapshot, snapshot.ageMs, `the endpoint flags round ${round.round} as stale`);
  return snapshot;
}

/** Returns the round, or the certified proof that it was skipped. */
export async function readRound(
  verifier: Verifier,
  source: Source,
  roundNumber: number,
  pairs: string[] | undefined,
): Promise<Snapshot | SkippedError> {
  let snapshot: Snapshot;
  try {
    const [round, requestedPairs] = await fetchSelectionOrWholeRound(source, pairs, { round: roundNumber });
    checkFirstFrom(round, roundNumber);
    snapshot = await verifier.verifyRound(round, requestedPairs, source);
  } catch (error) {
    if (!hasApiCode(error, "skipped")) throw error;
    [snapshot] = (await readRounds(verifier, source, roundNumber, 1, pairs)) as [Snapshot];
  }
  return snapshot.round === roundNumber ? snapshot : new SkippedError(roundNumber, snapshot.round);
}
