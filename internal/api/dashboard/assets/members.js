import { formatPriceCode } from "./codes.js";
import { hasIndex } from "./decode.js";
import { getElement, setCell, setText } from "./dom.js";
import { computeRatio, formatDeviation, formatInteger, formatPrice } from "./format.js";
import { MAX_DEVIATION } from "./report.js";
import { getMedian } from "./results.js";

/**
 * @import { Point, Snapshot } from "./api.js"
 * @typedef {{ownKey: string | undefined, missingNames: string[]}} Connections This node, and the members that are not connected now.
 */

/** The bars' full scale stays between this and MAX_DEVIATION, so that noise looks small and one outlier hides nothing. */
const MIN_SCALE = 0.001;

/** @param {Snapshot} snapshot @param {number} memberIndex @param {boolean} isClosed */
function describeMissingPrice({ sealed, counted, reveals }, memberIndex, isClosed) {
  if (!hasIndex(sealed, memberIndex)) return "No commit";
  if (!hasIndex(counted, memberIndex)) return "No reveal";
  return reveals === undefined ? "…" : isClosed ? "Market closed" : "Abstained";
}

/** @param {HTMLElement} cell @param {number} fraction From -1 to 1; beyond that it is clamped. */
function renderBar(cell, fraction) {
  const bar = document.createElement("span");
  const widthPercent = 46 * Math.min(1, Math.abs(fraction));
  bar.style.width = `${widthPercent}%`;
  bar.style.left = `${fraction < 0 ? 50 - widthPercent : 50}%`;
  cell.replaceChildren(bar);
}

/**
 * Lists this node, and then anomalies. The others keep the committee's order, so that their rows do not move.
 * @param {Snapshot} snapshot
 * @param {number} pairIndex
 * @param {Connections} connections
 */
function listEntries(snapshot, pairIndex, { ownKey, missingNames }) {
  const median = getMedian(snapshot.results[pairIndex]);
  const entries = snapshot.committee.members.map((member, index) => {
    const report = snapshot.reveals?.get(index);
    const code = report?.codes[pairIndex];
    const isClosed = hasIndex(report?.closed ?? "", pairIndex);
    const price = code ? formatPriceCode(code) : undefined;
    const ratio = price && median ? computeRatio(price, median) : undefined;
    const isMissing = missingNames.includes(member.name);
    const lacksPrice = code === 0 || !hasIndex(snapshot.counted, index);
    const isOutlier = Math.abs((ratio ?? 1) - 1) > MAX_DEVIATION;
    const isOwn = member.public_key === ownKey;
    const rank = [isOwn, isMissing, isOutlier, lacksPrice, true].indexOf(true);
    return { ...member, index, price, ratio, isOwn, isMissing, lacksPrice, isClosed, isOutlier, rank };
  });
  return entries.sort((left, right) => left.rank - right.rank);
}

/**
 * @param {HTMLTableRowElement} row
 * @param {ReturnType<typeof listEntries>[number]} entry
 * @param {Snapshot} snapshot
 * @param {Point[]} points
 * @param {number} scale
 */
function updateRow(row, entry, snapshot, points, scale) {
  const { name, weight, index, price, ratio, isOwn, isMissing, lacksPrice, isClosed, isOutlier } = entry;
  const countedRoundCount = points.filter((point) => hasIndex(point.counted, index)).length;
  row.ariaCurrent = String(isOwn);
  setCell(row, 0, name);
  setCell(row, 1, formatInteger(weight), "optional muted");
  setCell(row, 2, points.length === 0 ? "" : `${Math.floor((100 * countedRoundCount) / points.length)}%`, "optional muted");

  const reveal = price ? formatPrice(price) : describeMissingPrice(snapshot, index, isClosed);
  const revealCell = setCell(row, 3, reveal, lacksPrice ? "warning" : isMissing ? "muted" : "");
  revealCell.title = price ?? "";

  const barCell = setCell(row, 4, "", "optional deviation");
  renderBar(barCell, ((ratio ?? 1) - 1) / scale);
  const deviation = ratio === undefined ? "" : formatDeviation(ratio);
  setCell(row, 5, isMissing ? "Not connected" : deviation, isMissing || isOutlier ? "bad" : "");
}

/**
 * @param {Snapshot} snapshot It may lack its reveals.
 * @param {string} pair
 * @param {Point[]} history
 * @param {Connections} connections
 */
export function renderMembers(snapshot, pair, history, connections) {
  const pairIndex = snapshot.committee.pairs.indexOf(pair);
  const median = getMedian(snapshot.results[pairIndex]);
  const outcome = pairIndex < 0 ? "not listed" : median === undefined ? "no price" : `median ${formatPrice(median)}`;
  const allEntries = pairIndex < 0 ? [] : listEntries(snapshot, pairIndex, connections);
  const query = getElement("member-search", HTMLInputElement).value.trim().toLowerCase();
  const entries = allEntries.filter(({ name }) => name.toLowerCase().includes(query));
  const matches = query === "" ? "" : ` · ${entries.length} of ${allEntries.length} members`;
  setText("reveal-heading", `Reveals for ${pair}`);
  setText("reveal-detail", `Round ${formatInteger(snapshot.round)} · ${outcome}${matches}`);
  setText("member-message", allEntries.length > 0 && entries.length === 0 ? "No member matches." : "");

  const scale = Math.min(MAX_DEVIATION, Math.max(MIN_SCALE, ...allEntries.map(({ ratio = 1 }) => Math.abs(ratio - 1))));
  const points = history.filter((point) => point.committeeHash === snapshot.committeeHash);
  const body = getElement("member-rows", HTMLTableSectionElement);
  while (body.rows.length > entries.length) body.deleteRow(-1);
  for (const [index, entry] of entries.entries()) updateRow(body.rows[index] ?? body.insertRow(), entry, snapshot, points, scale);
}
