import { NotPublishedError, SkippedError, UnverifiableError } from "./errors.js";
import { hasApiCode } from "./failover.js";
import { checkFirstFrom } from "./header.js";
import { pairAnswerSchema, rangeSchema, type Round, roundSchema } from "./schema.js";
import type { Snapshot } from "./snapshot.js";
import type { Source, Verifier } from "./verifier.js";

/** Gets round `query.round` or the latest one. A single pair uses the smaller, cached price endpoint. */
async function fetchRound(
  source: Source,
  pairs: string[] | undefined,
  query: { round: number } | { min_round: number },
): Promise<Round> {
  const { endpoint, signal } = source;
  if (pairs?.length === 1) {
    try {
      const answer = await endpoint.getJson(pairAnswerSchema, `prices/${pairs.join()}`, query, signal);
      return { ...answer, prices: [answer] };
    } catch (error) {
      // These errors are unsigned. The round below proves whether its committee lists the pair.
      if (!hasApiCode(error, "unknown_pair", "delisted")) throw error;
    }
  }
  return "round" in query
    ? endpoint.getJson(roundSchema, `rounds/${query.round}`, { pairs }, signal)
    : endpoint.getJson(roundSchema, "rounds/latest", { ...query, pairs }, signal);
}

/** Verifies an answer for the latest round: it is fresh, and not older than `minRound`. */
export async function verifyLatestRound(
  verifier: Verifier,
  source: Source,
  round: Round,
  pairs: string[] | undefined,
  minRound: number,
): Promise<Snapshot> {
  if (round.round < minRound)
    throw new UnverifiableError(`replayed round ${round.round} is older than verified round ${minRound}`);
  const snapshot = await verifier.verifyRound(round, pairs, source);
  snapshot.checkAge();
  return snapshot;
}

export async function readLatestRound(verifier: Verifier, source: Source, pairs: string[] | undefined): Promise<Snapshot> {
  const minRound = Math.max(verifier.newestRound, 1);
  return verifyLatestRound(verifier, source, await fetchRound(source, pairs, { min_round: minRound }), pairs, minRound);
}

/** Returns the round, or the certified proof that it was skipped. */
export async function readRound(
  verifier: Verifier,
  source: Source,
  roundNumber: number,
  pairs: string[] | undefined,
): Promise<Snapshot | SkippedError> {
  const round = await fetchRound(source, pairs, { round: roundNumber }).catch(async (error: unknown) => {
    if (!hasApiCode(error, "skipped")) throw error;
    const { rounds } = await source.endpoint.getJson(
      rangeSchema,
      "rounds",
      { from: roundNumber, limit: 1, pairs },
      source.signal,
    );
    if (rounds[0] === undefined) throw new NotPublishedError(`no later round proves that round ${roundNumber} was skipped`);
    return rounds[0];
  });
  checkFirstFrom(round, roundNumber);
  const snapshot = await verifier.verifyRound(round, pairs, source);
  return snapshot.round === roundNumber ? snapshot : new SkippedError(roundNumber, snapshot.round);
}
