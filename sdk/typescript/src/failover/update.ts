import { verifyResults } from "../chain/results.js";
import { encodeUpdate, type Update } from "../chain/update.js";
import { fetchRound } from "../transport/routes.js";
import type { Signal } from "../util/cancellation.js";
import { UnverifiableError } from "../util/errors.js";
import { addLateVotes } from "./late-votes.js";
import type { Reader } from "./reader.js";

/** Verifies the header first, and then fetches the whole round with its certificate, which a snapshot does not keep. */
export async function readUpdate(
  reader: Reader,
  selector: number | "latest",
  pairs: string[],
  includeKeys: boolean,
  signal: Signal,
): Promise<Update> {
  const { certificates, probePairs } = reader.verifier;
  const snapshot = await reader.getRound(selector, { pairs: probePairs }, signal);
  const { round, committee } = await reader.runRead("lookup", signal, async (source) => {
    const { round } = await fetchRound(source, undefined, { round: snapshot.round });
    if (round.hash !== snapshot.hash || round.committee_hash !== snapshot.committeeHash)
      throw new UnverifiableError(`round ${snapshot.round} has hash ${round.hash}, expected ${snapshot.hash}`);
    await certificates.verifyFinal(round, source);
    const committee = await certificates.getCommittee(round.committee_hash, source);
    verifyResults(round, committee, undefined);
    return { round, committee };
  });
  // An endpoint that does not answer must not make the latest round stale.
  const remainingMs = selector === "latest" ? reader.verifier.trust.genesis.maxAgeMs - snapshot.ageMs : Infinity;
  const withLateVotes = await addLateVotes(reader, round, committee, Math.max(0, remainingMs / 2), signal);
  if (selector === "latest") snapshot.checkAge();
  return encodeUpdate(withLateVotes, committee, pairs, includeKeys);
}
