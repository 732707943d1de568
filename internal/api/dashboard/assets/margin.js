import { hasMember } from "./decode.js";

/** @import { Snapshot, Status } from "./api.js" */

/** Returns the smallest weight above two thirds. @param {number} totalWeight */
const computeQuorum = (totalWeight) => Number((2n * BigInt(totalWeight)) / 3n) + 1;

/** @param {{weight: number}[]} members */
export const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/** @param {Snapshot} snapshot */
export const listCountedMembers = ({ committee, counted }) => committee.members.filter((_, index) => hasMember(counted, index));

/**
 * Finds the weight that can fail before a pair loses its price. The counted members' weight would overstate it,
 * because a member whose sources are broken is counted and abstains.
 * @param {Snapshot} snapshot
 * @param {Status | undefined} status Given for the latest round, to subtract the members that have disconnected since.
 */
export function assessMargin(snapshot, status) {
  const { members, pairs } = snapshot.committee;
  const totalWeight = sumWeights(members);
  const quorum = computeQuorum(totalWeight);
  const missingNames = status?.missing_members ?? [];

  const weights = snapshot.results.map((result) => result?.countedWeight ?? 0);
  const leastWeight = Math.min(...weights);
  const weakestPairs = pairs.filter((_, index) => weights[index] === leastWeight);
  const unpricedPairs = leastWeight === 0 ? weakestPairs : [];

  // A lower bound: it assumes that each disconnected member priced the weakest pair.
  const lostWeight = sumWeights(listCountedMembers(snapshot).filter(({ name }) => missingNames.includes(name)));
  const remainingWeight = Math.max(0, leastWeight - lostWeight);
  // After a handover the status describes the next committee, which can have less to spare than this round's.
  const connectedSpareWeight = status?.connected_weight ? status.connected_weight - status.quorum_weight : Infinity;
  const spareWeight = Math.min(remainingWeight - quorum, connectedSpareWeight);

  const isLow = spareWeight < Math.max(totalWeight / 10, ...members.map((member) => member.weight));
  const isBad = unpricedPairs.length > 0 ? unpricedPairs.length > pairs.length / 10 : spareWeight < 0;
  /** @type {"good" | "warning" | "bad"} */
  const severity = isBad ? "bad" : isLow ? "warning" : "good";
  return { totalWeight, quorum, leastWeight, remainingWeight, spareWeight, weakestPairs, unpricedPairs, missingNames, severity };
}
