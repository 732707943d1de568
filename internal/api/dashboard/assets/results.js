// The texts of one pair's result.

import { computeRatio, formatDeviation, formatDuration, formatInteger, formatPrice } from "./format.js";

/** @import { Result } from "./decode.js" */

const REASON_LABELS = {
  market_closed: "Market closed",
  no_sources: "No sources",
  too_uncertain: "Too uncertain",
  too_few_reveals: "Too few reveals",
};

/** A result of format 1 has no reason. @param {Result} result One without a firm price. */
const formatReason = ({ reason }) => (reason ? REASON_LABELS[reason] : "No price");

/** @template {Result} T @param {T[]} results Those without a firm price. @returns {[string, T[]][]} */
export function groupByReason(results) {
  const labels = [...new Set(results.map(formatReason))].sort();
  return labels.map((label) => [label, results.filter((result) => formatReason(result) === label)]);
}

/** @param {Result | undefined} result Undefined if the pair is not listed. */
export function formatPriceCell(result) {
  if (result === undefined) return "Not listed";
  if (result.price) return formatPrice(result.price);
  return result.estimate ? `≈ ${formatPrice(result.estimate)}` : formatReason(result);
}

/** Returns the median of the reports, whether or not it is a firm price. @param {Result | undefined} result */
export const getMedian = (result) => result?.estimate ?? result?.price;

/**
 * Returns the ratio between the estimate and its farther bound: Infinity if one is missing, and undefined without an estimate.
 * @param {Result} result
 */
export function computeBoundRatio({ estimate, lower_bound, upper_bound }) {
  if (estimate === undefined) return undefined;
  if (lower_bound === undefined || upper_bound === undefined) return Infinity;
  return Math.max(computeRatio(estimate, lower_bound), computeRatio(upper_bound, estimate));
}

/** @param {number} ratio A result of `computeBoundRatio`. */
export const formatBoundRatio = (ratio) => (ratio === Infinity ? "None" : formatDeviation(ratio, 0).replace(/^\+|^(?=0)/, "±"));

/** @param {Result} result One with an estimate. */
export const formatEvidenceAge = ({ evidence_age_ms }) =>
  evidence_age_ms === undefined ? "Unknown" : formatDuration(evidence_age_ms);

/** @param {Result} result One with an estimate. */
function describeBounds({ lower_bound: lower, upper_bound: upper }) {
  if (lower && upper) return `bounds ${formatPrice(lower)} to ${formatPrice(upper)}`;
  if (lower) return `lower bound ${formatPrice(lower)}, no upper bound`;
  return upper ? `no lower bound, upper bound ${formatPrice(upper)}` : "no bounds";
}

/** Returns the price or estimate with its range, or the reason why there is none. @param {Result} result */
export function summarizeResult(result) {
  const { price, estimate, low, high } = result;
  const ratio = computeBoundRatio(result);
  if (estimate && ratio) return `${formatPriceCell(result)} ${ratio === Infinity ? "unbounded" : formatBoundRatio(ratio)}`;
  if (price && low && high) return `${formatPrice(price)} (low ${formatPrice(low)}, high ${formatPrice(high)})`;
  return formatReason(result).toLowerCase();
}

/** Returns all that `result` certifies beside its firm price. @param {Result} result */
export function describeResult(result) {
  const { price, estimate, reason, last_priced_round: lastRound } = result;
  const parts = [
    reason && formatReason(result),
    !price && estimate && `estimate ${formatPrice(estimate)}`,
    estimate && describeBounds(result),
    estimate && `evidence age ${formatEvidenceAge(result).toLowerCase()}`,
    reason && (lastRound ? `last priced in round ${formatInteger(lastRound)}` : "never priced since its listing"),
  ];
  const text = parts.filter(Boolean).join(" · ");
  return text.charAt(0).toUpperCase() + text.slice(1);
}
