import { hasMember } from "./decode.js";

/** @import { Snapshot, Status } from "./api.js" */

/** Returns the smallest weight above two thirds. @param {number} totalWeight */
const computeQuorum = (totalWeight) => Number((2n * BigInt(totalWeight)) / 3n) + 1;

/** @param {{weight: number}[]} members */
export const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/** @param {Snapshot} snapshot */
export const listCountedMembers = ({ committee, counted }) => committee.members.filter((_, index) => hasMember(counted, index));

/**
 * Returns the least weight that prices a pair without the disconnected members.
 * @param {Snapshot} snapshot
 * @param {string[]} missingNames
 * @param {Snapshot | undefined} revealed
 * @param {number} quorum
 */
function computeRemainingWeight(snapshot, missingNames, revealed, quorum) {
  const countedMembers = listCountedMembers(snapshot);
  const lostMembers = countedMembers.filter(({ name }) => missingNames.includes(name));
  const weights = snapshot.results.map((result) => result?.countedWeight ?? 0);
  const reveals = revealed?.round === snapshot.round ? revealed.reveals : undefined;
  if (reveals !== undefined) {
    const reports = lostMembers.map((member) => ({ ...member, codes: reveals.get(snapshot.committee.members.indexOf(member)) }));
    return Math.min(
      ...weights.map((weight, index) => weight && weight - sumWeights(reports.filter(({ codes }) => codes?.[index]))),
    );
  }

  // Without the reveals, each of them may have priced the weakest pair or not. Only a certain loss of the quorum is reported.
  const leastWeight = Math.min(...weights);
  const lowerBound = leastWeight - sumWeights(lostMembers);
  const upperBound = Math.min(leastWeight, sumWeights(countedMembers) - sumWeights(lostMembers));
  return Math.max(lowerBound, Math.min(upperBound, quorum));
}

/**
 * Finds the weight that can fail before a pair loses its price. The counted members' weight would overstate it,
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

  const weights = snapshot.results.map((result) => result?.countedWeight ?? 0);
  const leastWeight = Math.min(...weights);
  const weakestPairs = pairs.filter((_, index) => weights[index] === leastWeight);
  const unpricedPairs = leastWeight === 0 ? weakestPairs : [];

  const remainingWeight = computeRemainingWeight(snapshot, missingNames, revealed, quorum);
  // After a handover the status describes the next committee, which can have less to spare than this round's.
  const connectedSpareWeight = status?.connected_weight ? status.connected_weight - status.quorum_weight : Infinity;
  const spareWeight = Math.min(remainingWeight - quorum, connectedSpareWeight);

  const isLow = spareWeight < Math.max(totalWeight / 10, ...members.map((member) => member.weight));
  const isBad = unpricedPairs.length > 0 ? unpricedPairs.length > pairs.length / 10 : spareWeight < 0;
  /** @type {"good" | "warning" | "bad"} */
  const severity = isBad ? "bad" : isLow ? "warning" : "good";
  return { totalWeight, quorum, leastWeight, remainingWeight, spareWeight, weakestPairs, unpricedPairs, missingNames, severity };
}
