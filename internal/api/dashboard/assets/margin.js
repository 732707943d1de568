import { hasIndex } from "./decode.js";

/** @import { Snapshot, Status } from "./api.js" */

/** Returns the smallest weight above two thirds. @param {number} totalWeight */
const computeQuorum = (totalWeight) => Number((2n * BigInt(totalWeight)) / 3n) + 1;

/** @param {{weight: number}[]} members */
export const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/** @param {Snapshot} snapshot */
export const listCountedMembers = ({ committee, counted }) => committee.members.filter((_, index) => hasIndex(counted, index));

/** A pair without a firm price has the weight Infinity, so that it hides no other pair's margin. @param {Snapshot} snapshot */
const listPricedWeights = ({ results }) => results.map((result) => result.counted_weight ?? Infinity);

/**
 * Returns the least weight behind a firm price without the disconnected members, and at most that of the counted ones.
 * @param {Snapshot} snapshot
 * @param {string[]} missingNames
 * @param {Snapshot | undefined} revealed
 * @param {number} quorum
 */
function computeRemainingWeight(snapshot, missingNames, revealed, quorum) {
  const countedMembers = listCountedMembers(snapshot);
  const lostMembers = countedMembers.filter(({ name }) => missingNames.includes(name));
  const connectedWeight = sumWeights(countedMembers) - sumWeights(lostMembers);
  const weights = listPricedWeights(snapshot);
  const reveals = revealed?.round === snapshot.round ? revealed.reveals : undefined;
  if (reveals !== undefined) {
    const reports = lostMembers.map((member) => ({ ...member, ...reveals.get(snapshot.committee.members.indexOf(member)) }));
    const remainingWeights = weights.map((weight, index) => weight - sumWeights(reports.filter(({ codes }) => codes?.[index])));
    return Math.min(connectedWeight, ...remainingWeights);
  }

  // Without the reveals, each of them may have priced the weakest pair or not. Only a certain loss of the quorum is reported.
  const leastWeight = Math.min(sumWeights(countedMembers), ...weights);
  const lowerBound = leastWeight - sumWeights(lostMembers);
  const upperBound = Math.min(leastWeight, connectedWeight);
  return Math.max(lowerBound, Math.min(upperBound, quorum));
}

/**
 * Finds the weight that can fail before a priced pair loses its quorum. The counted members' weight would overstate it,
 * because a member whose sources are broken is counted and abstains.
 * @param {Snapshot} snapshot
 * @param {Status | undefined} status Given for the latest round, to subtract the members that have disconnected since.
 * @param {Snapshot | undefined} revealed A recent round with its reveals.
 */
export function assessMargin(snapshot, status, revealed) {
  const { members, pairs } = snapshot.committee;
  const totalWeight = sumWeights(members);
  const quorum = computeQuorum(totalWeight);
  const missingNames = status?.missing_members ?? [];

  const weights = listPricedWeights(snapshot);
  const leastWeight = Math.min(sumWeights(listCountedMembers(snapshot)), ...weights);
  const weakestPairs = pairs.filter((_, index) => weights[index] === leastWeight);

  const remainingWeight = computeRemainingWeight(snapshot, missingNames, revealed, quorum);
  // After a handover the status describes the next committee, which can have less to spare than this round's.
  const connectedSpareWeight = status?.connected_weight ? status.connected_weight - status.quorum_weight : Infinity;
  const spareWeight = Math.min(remainingWeight - quorum, connectedSpareWeight);

  const isLow = spareWeight < Math.max(totalWeight / 10, ...members.map((member) => member.weight));
  /** @type {"good" | "warning" | "bad"} */
  const severity = spareWeight < 0 ? "bad" : isLow ? "warning" : "good";
  return { totalWeight, quorum, leastWeight, remainingWeight, spareWeight, weakestPairs, missingNames, severity };
}

/**
 * A healthy network has closed markets, and a few thin pairs whose bounds exceed their tolerance. The `failedPairs` have no closed
 * market, and have those thin pairs only if over a tenth of all pairs lack a firm price.
 * @param {Snapshot} snapshot
 */
export function assessCoverage({ committee, results }) {
  const unpricedPairs = results.flatMap((result, index) =>
    result.price ? [] : { ...result, pair: committee.pairs[index] ?? "" },
  );
  const openPairs = unpricedPairs.filter(({ reason }) => reason !== "market_closed");
  const isWidespread = openPairs.length > results.length / 10;
  const failedPairs = openPairs.filter(({ lower_bound, upper_bound }) => isWidespread || !lower_bound || !upper_bound);
  return /** @type {const} */ ({ unpricedPairs, failedPairs, severity: isWidespread ? "bad" : "warning" });
}
