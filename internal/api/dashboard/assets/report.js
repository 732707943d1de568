import { formatPriceCode, hasMember } from "./decode.js";
import { computeRatio, formatDeviation, formatInteger, formatNames } from "./format.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { Alert } from "./health.js"
 * @import { Resource } from "./resource.js"
 * @typedef {{alerts: Alert[], confirmation?: string}} Verdict It has neither while the reveals load.
 */

/** A report that differs from the median by a greater fraction is an outlier. */
export const MAX_DEVIATION = 0.01;

/** @param {Snapshot} snapshot @param {string | undefined} key */
const findMemberIndex = (snapshot, key) => snapshot.committee.members.findIndex((member) => member.public_key === key);

/** @param {string} name @param {Snapshot} snapshot @param {Uint32Array} codes @returns {Alert | undefined} */
function checkAbstentions(name, { committee }, codes) {
  const pairs = committee.pairs.filter((_, index) => codes[index] === 0);
  if (pairs.length === 0) return undefined;

  const label = "Abstaining";
  if (pairs.length === codes.length)
    return { severity: "bad", label, title: `${name} abstained on every pair.`, detail: "Check its sources." };
  const title = `${name} abstained on ${formatInteger(pairs.length)} of ${formatInteger(codes.length)} pairs.`;
  return { severity: "warning", label, title, detail: `Check its sources for ${formatNames(pairs)}.` };
}

/** @param {string} name @param {Snapshot} snapshot @param {Uint32Array} codes @returns {Alert | undefined} */
function checkDeviations(name, { committee, results }, codes) {
  const outliers = committee.pairs.flatMap((pair, index) => {
    const code = codes[index];
    const result = results[index];
    if (!code || result === undefined) return [];

    const price = formatPriceCode(code);
    const ratio = computeRatio(price, result.price);
    // Between low and high, the committee disagrees, and not this member alone.
    const isInSpread = Number(price) >= Number(result.low) && Number(price) <= Number(result.high);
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
  if (hasMember(snapshot.counted, index)) return undefined;

  const missingPart = hasMember(snapshot.sealed, index) ? "reveal" : "commit";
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

  const codes = revealed?.reveals?.get(findMemberIndex(revealed, key));
  if (revealed === undefined || codes === undefined) return { alerts: [] };
  const alerts = [checkAbstentions(name, revealed, codes), checkDeviations(name, revealed, codes)].filter((alert) => !!alert);
  if (alerts.length > 0) return { alerts };
  return { alerts, confirmation: `${name} is counted, and priced every pair in round ${formatInteger(revealed.round)}.` };
}
