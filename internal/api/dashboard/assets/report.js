import { formatPriceCode } from "./codes.js";
import { hasIndex } from "./decode.js";
import { computeRatio, formatDeviation, formatInteger, formatNames } from "./format.js";
import { getMedian } from "./results.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { Report } from "./decode.js"
 * @import { Alert } from "./health.js"
 * @import { Resource } from "./resource.js"
 * @typedef {{alerts: Alert[], confirmation?: string}} Verdict It has neither while the reveals load.
 */

/** A report that differs from the median by a greater fraction is an outlier. */
export const MAX_DEVIATION = 0.01;

/** @param {Snapshot} snapshot @param {string | undefined} key */
const findMemberIndex = (snapshot, key) => snapshot.committee.members.findIndex((member) => member.public_key === key);

/** @param {string} name @param {Snapshot} snapshot @param {Report} report @returns {Alert | undefined} */
function checkAbstentions(name, { committee }, { codes, closed }) {
  const pairs = committee.pairs.filter((_, index) => codes[index] === 0 && !hasIndex(closed, index));
  if (pairs.length === 0) return undefined;

  const label = "Abstaining";
  if (pairs.length === codes.length)
    return { severity: "bad", label, title: `${name} abstained on every pair.`, detail: "Check its sources." };
  const title = `${name} abstained on ${formatInteger(pairs.length)} of ${formatInteger(codes.length)} pairs.`;
  return { severity: "warning", label, title, detail: `Check its sources for ${formatNames(pairs)}.` };
}

/** @param {string} name @param {Snapshot} snapshot @param {Report} report @returns {Alert | undefined} */
function checkDeviations(name, { committee, results }, { codes }) {
  const outliers = committee.pairs.flatMap((pair, index) => {
    const code = codes[index];
    const result = results[index] ?? {};
    const median = getMedian(result);
    if (!code || median === undefined) return [];

    const price = formatPriceCode(code);
    const ratio = computeRatio(price, median);
    // Within this range the committee disagrees, and not this member alone.
    const { low = result.lower_bound ?? 0, high = result.upper_bound ?? Infinity } = result;
    const isInSpread = Number(price) >= Number(low) && Number(price) <= Number(high);
    return Math.abs(ratio - 1) > MAX_DEVIATION && !isInSpread ? `${pair} (${formatDeviation(ratio)})` : [];
  });
  if (outliers.length === 0) return undefined;

  const title = `${name} is far from the median on ${formatInteger(outliers.length)} of ${formatInteger(codes.length)} pairs.`;
  return { severity: "warning", label: "Deviating", title, detail: `Check its sources for ${formatNames(outliers)}.` };
}

/** @param {string} name @param {Snapshot} snapshot @param {number} index @returns {Alert | undefined} */
function checkCounted(name, snapshot, index) {
  const alert = { label: "Not counted", title: `${name} is not counted.` };
  if (index < 0) return { ...alert, severity: "warning", detail: "It is not a member of the committee." };
  if (hasIndex(snapshot.counted, index)) return undefined;

  const missingPart = hasIndex(snapshot.sealed, index) ? "reveal" : "commit";
  return { ...alert, severity: "bad", detail: `Round ${formatInteger(snapshot.round)} lacks its ${missingPart}.` };
}

/**
 * Judges the report of the validator that serves this page.
 * @param {Status} status
 * @param {Snapshot} snapshot The latest round.
 * @param {Resource<Snapshot>} reveals A recent round with its reveals.
 * @returns {Verdict}
 */
export function judgeOwnReport(
  { member_name: name = "This validator", public_key: key },
  snapshot,
  { problem, value: revealed },
) {
  const exclusion = checkCounted(name, snapshot, findMemberIndex(snapshot, key));
  if (exclusion) return { alerts: [exclusion] };
  if (problem) {
    const title = `It is unknown whether ${name} reports prices.`;
    return { alerts: [{ severity: "warning", label: "Report unknown", title, detail: `The reveals did not load: ${problem}.` }] };
  }

  const report = revealed?.reveals?.get(findMemberIndex(revealed, key));
  if (revealed === undefined || report === undefined) return { alerts: [] };
  const alerts = [checkAbstentions(name, revealed, report), checkDeviations(name, revealed, report)].filter((alert) => !!alert);
  if (alerts.length > 0) return { alerts };
  return {
    alerts,
    confirmation: `${name} is counted, and reported every open market in round ${formatInteger(revealed.round)}.`,
  };
}
