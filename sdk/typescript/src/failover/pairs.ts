import { ZERO_HASH } from "../chain/encoding.js";
import type { Source } from "../transport/endpoint.js";
import { UnverifiableError } from "../util/errors.js";
import { isHandover } from "../chain/header.js";
import { verifyLatestHeader } from "./reads.js";
import { pairListSchema } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";

export type PairListing =
  | { pair: string; status: "listed" }
  /** `effectiveRound` is the earliest round of the committee that lists or delists the pair. */
  | { pair: string; status: "pending_listing" | "pending_delisting"; effectiveRound: number }
  | { pair: string; status: "delisted"; lastListedRound: number };

/** Derives the listings from verified committees. The endpoint can omit a delisted pair, but cannot invent one. */
export async function readPairs(verifier: Verifier, source: Source): Promise<{ snapshot: Snapshot; listings: PairListing[] }> {
  const minRound = Math.max(verifier.newestRound, 1);
  const answer = await source.endpoint.getJson(pairListSchema, "pairs", { min_round: minRound }, source.signal);
  const committee = await verifyLatestHeader(verifier, source, answer, minRound);

  const hasPending = !isHandover(answer) && answer.pending_committee_hash !== ZERO_HASH;
  const next = await verifier.getCommittee(hasPending ? answer.pending_committee_hash : answer.next_committee_hash, source);
  const effectiveRound = hasPending ? answer.activation_round : answer.round + 1;
  const listings = new Map<string, PairListing>();
  for (const pair of committee.pairs)
    listings.set(
      pair,
      next.pairIndexes.has(pair) ? { pair, status: "listed" } : { pair, status: "pending_delisting", effectiveRound },
    );
  for (const pair of next.pairs) if (!listings.has(pair)) listings.set(pair, { pair, status: "pending_listing", effectiveRound });

  const isListedIn = async (round: number, pair: string) => {
    const hash = verifier.trust.findCommitteeHash(round);
    return hash !== undefined && (await verifier.getCommittee(hash, source)).pairIndexes.has(pair);
  };
  for (const { pair, status, last_listed_round: lastListedRound } of answer.pairs) {
    if (status !== "delisted") continue;
    if (listings.has(pair) || !(await isListedIn(lastListedRound, pair)) || (await isListedIn(lastListedRound + 1, pair)))
      throw new UnverifiableError(`pair ${pair} was not delisted after round ${lastListedRound}`);
    listings.set(pair, { pair, status, lastListedRound });
  }
  return { snapshot: verifier.createSnapshot(answer, committee), listings: [...listings.values()] };
}
