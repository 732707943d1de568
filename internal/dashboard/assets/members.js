import { formatPriceCode, hasMember } from "./decode.js";
import { getElement, setCell, setText } from "./dom.js";
import { computeRatio, formatDeviation, formatInteger, formatPrice } from "./format.js";

/** @import { Point, Snapshot } from "./api.js" */

/** The bars' full scale stays within these bounds, so that noise looks small and one outlier hides nothing. */
const MIN_SCALE = 0.001;
const MAX_SCALE = 0.01;

/** @param {Snapshot} snapshot @param {number} memberIndex */
function describeMissingPrice({ sealed, counted, reveals }, memberIndex) {
  if (!hasMember(sealed, memberIndex)) return "No commit";
  if (!hasMember(counted, memberIndex)) return "No reveal";
  return reveals === undefined ? "…" : "Abstained";
}

/** @param {HTMLElement} cell @param {number} fraction From -1 to 1; beyond that it is clamped. */
function renderBar(cell, fraction) {
  const bar = document.createElement("span");
  const widthPercent = 46 * Math.min(1, Math.abs(fraction));
  bar.style.width = `${widthPercent}%`;
  bar.style.left = `${fraction < 0 ? 50 - widthPercent : 50}%`;
  cell.replaceChildren(bar);
}

/** Lists anomalies first. The other members keep the committee's order, so that their rows do not move. @param {Snapshot} snapshot @param {number} pairIndex @param {string[]} missingNames */
function listEntries(snapshot, pairIndex, missingNames) {
  const median = snapshot.results[pairIndex]?.price;
  const entries = snapshot.committee.members.map((member, index) => {
    const code = snapshot.reveals?.get(index)?.[pairIndex];
    const price = code ? formatPriceCode(code) : undefined;
    const ratio = price && median ? computeRatio(price, median) : undefined;
    const isMissing = missingNames.includes(member.name);
    const lacksPrice = code === 0 || !hasMember(snapshot.counted, index);
    const isOutlier = Math.abs((ratio ?? 1) - 1) > MAX_SCALE;
    return {
      ...member,
      index,
      price,
      ratio,
      isMissing,
      lacksPrice,
      isOutlier,
      rank: isMissing ? 0 : isOutlier ? 1 : lacksPrice ? 2 : 3,
    };
  });
  return entries.sort((left, right) => left.rank - right.rank);
}

/**
 * @param {Snapshot} snapshot It may lack its reveals.
 * @param {string} pair
 * @param {Point[]} history
 * @param {string[]} missingNames The members that are not connected now.
 */
export function renderMembers(snapshot, pair, history, missingNames) {
  const pairIndex = snapshot.committee.pairs.indexOf(pair);
  const median = snapshot.results[pairIndex]?.price;
  const outcome = pairIndex < 0 ? "not listed" : median === undefined ? "no price" : `median ${formatPrice(median)}`;
  const allEntries = pairIndex < 0 ? [] : listEntries(snapshot, pairIndex, missingNames);
  const query = getElement("member-search", HTMLInputElement).value.trim().toLowerCase();
  const entries = allEntries.filter(({ name }) => name.toLowerCase().includes(query));
  const matches = query === "" ? "" : ` · ${entries.length} of ${allEntries.length} members`;
  setText("reveal-detail", `Round ${formatInteger(snapshot.round)} · ${outcome}${matches}`);
  const scale = Math.min(MAX_SCALE, Math.max(MIN_SCALE, ...allEntries.map(({ ratio = 1 }) => Math.abs(ratio - 1))));
  const points = history.filter((point) => point.committeeHash === snapshot.committeeHash);

  const body = getElement("member-rows", HTMLTableSectionElement);
  while (body.rows.length > entries.length) body.deleteRow(-1);
  for (const [rowIndex, { name, weight, index, price, ratio, isMissing, lacksPrice, isOutlier }] of entries.entries()) {
    const row = body.rows[rowIndex] ?? body.insertRow();
    const countedRoundCount = points.filter((point) => hasMember(point.counted, index)).length;
    setCell(row, 0, name);
    setCell(row, 1, formatInteger(weight), "optional muted");
    setCell(row, 2, points.length === 0 ? "" : `${Math.floor((100 * countedRoundCount) / points.length)}%`, "optional muted");
    const reveal = price ? formatPrice(price) : describeMissingPrice(snapshot, index);
    setCell(row, 3, reveal, lacksPrice ? "warning" : isMissing ? "muted" : "").title = price ?? "";
    renderBar(setCell(row, 4, "", "optional deviation"), ((ratio ?? 1) - 1) / scale);
    const deviation = ratio === undefined ? "" : formatDeviation(ratio);
    setCell(row, 5, isMissing ? "Not connected" : deviation, isMissing || isOutlier ? "bad" : "");
  }
}
