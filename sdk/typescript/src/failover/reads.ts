// Reads of one round from one endpoint.
import type { Pairs } from "../chain/schema.js";
import { checkFirstFrom, isUncertified } from "../chain/header.js";
import { hasApiCode, type Source } from "../transport/endpoint.js";
import { fetchRound } from "../transport/routes.js";
import { type Snapshot, StaleError } from "../trust/snapshot.js";
import { SkippedError, UnknownError } from "../util/errors.js";
import { type RangeEntry, readRounds } from "./ranges.js";
import type { RoundSelection, Verifier } from "./verifier.js";

/**
 * `known` is a verified snapshot of `pairs`, which is returned again while it is the latest. An answer that its endpoint
 * flags as stale throws StaleError, so that the other endpoints are asked, although its snapshot may be fresh.
 */
export async function readLatestRound(verifier: Verifier, source: Source, pairs: Pairs, known?: Snapshot): Promise<Snapshot> {
  const { trust } = verifier;
  for (let isFirstAttempt = true; ; isFirstAttempt = false) {
    const minRound = trust.newestRound;
    const committee = trust.committees.get(trust.newestHeader.committee_hash);
    const isListed = committee && pairs?.every((pair) => committee.pairIndexes.has(pair));
    const answer = await fetchRound(source, pairs, verifier.proofQuery, isListed);
    const { round } = answer;
    const hasArrivedFresh = trust.isFresh(round);
    let snapshot: Snapshot;
    try {
      const isKnown = round.hash === known?.hash && known.round >= minRound && !known.isStale;
      snapshot = isKnown ? known : await verifier.verifyLatestRound(answer, minRound, source);
    } catch (error) {
      // The handovers or keys of a first read can outlast the round. They stay verified, so the next answer is quick.
      if (error instanceof StaleError && isFirstAttempt && hasArrivedFresh && !trust.isFresh(round)) continue;
      throw error;
    }
    if (round.stale) throw new StaleError(snapshot, snapshot.ageMs, `the endpoint flags round ${round.round} as stale`);
    return snapshot;
  }
}

/** Returns the round, or the proof that it has no certified results. */
export async function readRound(verifier: Verifier, source: Source, { round, ...selection }: RoundSelection & { round: number }) {
  const answer = await verifier
    .fetchWithProof(source, async (query) => {
      const single = await fetchRound(source, selection.pairs, { round, ...query });
      return { ...single, rounds: [single.round] };
    })
    .catch((error: unknown) => {
      if (!hasApiCode(error, "skipped", "unknown")) throw error;
    });

  if (answer) checkFirstFrom(answer.round, round);
  if (answer?.round.round !== round || isUncertified(answer.round)) {
    const [{ header, snapshot }] = (await readRounds(verifier, source, { from: round, limit: 1, ...selection })) as [RangeEntry];
    // An uncertified base proves no gap before it either: a rival header may have been certified for one of those rounds.
    if (snapshot === undefined) return new UnknownError(round, undefined);
    if (header.round === round) return snapshot;
    return new (round < header.incarnation ? UnknownError : SkippedError)(round, header.round);
  }

  await verifier.verifyPastHeader(answer.round, source);
  return verifier.verifyResults({ ...selection, ...answer }, source);
}
