import { fetchFromStoredRound, fetchRoundAtTime, fetchRoundFrom, PrunedError } from "./api.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { Target } from "./target.js"
 * @typedef {Snapshot & {absence?: "pruned" | "unknown" | "skipped"}} HeldRound `absence` is why it is not the round of the target.
 */

/** @param {number} round @param {AbortSignal} signal @returns {Promise<HeldRound>} */
async function fetchByRound(round, signal) {
  const snapshot = await fetchRoundFrom(round, signal);
  if (snapshot.round === round) return snapshot;
  return { ...snapshot, absence: round <= snapshot.lastUnknownRound ? "unknown" : "skipped" };
}

/** @param {number} timeMs @param {Status | undefined} status @param {AbortSignal} signal @returns {Promise<HeldRound>} */
async function fetchByTime(timeMs, status, signal) {
  const snapshot = await fetchRoundAtTime(timeMs, signal);
  if (!snapshot.isCertified) return fetchByRound(snapshot.round, signal);

  const nextRound = snapshot.round + 1;
  if (status === undefined || nextRound >= status.incarnation || snapshot.round >= status.latest_round) return snapshot;
  if (timeMs < status.genesis_time_ms + nextRound * status.period_ms) return snapshot;
  // A later round was due at `timeMs`, and a restart may have lost it.
  const next = await fetchByRound(nextRound, signal);
  return next.absence === "unknown" ? next : snapshot;
}

/**
 * Returns the round of `target`, or else the next one that the node can show.
 * @param {Target} target
 * @param {Status | undefined} status
 * @param {AbortSignal} signal
 * @returns {Promise<HeldRound>}
 */
export async function fetchHeldRound(target, status, signal) {
  try {
    return await ("round" in target ? fetchByRound(target.round, signal) : fetchByTime(target.timeMs, status, signal));
  } catch (error) {
    if (!(error instanceof PrunedError)) throw error;
    return { ...(await fetchFromStoredRound(error.firstRound, (round) => fetchRoundFrom(round, signal))), absence: "pruned" };
  }
}
