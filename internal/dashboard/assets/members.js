import { formatPriceCode, hasMember } from "./decode.js";
import { computeDeviationBps, formatInteger, formatPrice, formatSigned, getElement, setCell, setText } from "./dom.js";

/** @import { Point, Snapshot } from "./api.js" */

/** The bars' full scale stays within these bounds, so that noise looks small and one outlier hides nothing. */
const MIN_SCALE_BPS = 10;
const MAX_SCALE_BPS = 100;

/** @param {Snapshot} snapshot @param {number} memberIndex */
function describeMissingPrice({ sealed, counted, reveals }, memberIndex) {
  if (!hasMember(sealed, memberIndex)) return "No commit";
  if (!hasMember(counted, memberIndex)) return "No reveal";
  return reveals === undefined ? "Unavailable" : "Abstained";
}

/** @param {HTMLElement} cell @param {number} fraction From -1 to 1; beyond that it is clamped. */
function renderBar(cell, fraction) {
  const bar = cell.appendChild(document.createElement("span"));
  const widthPercent = 46 * Math.min(1, Math.abs(fraction));
  bar.style.width = `${widthPercent}%`;
  bar.style.left = `${fraction < 0 ? 50 - widthPercent : 50}%`;
}

/** @param {Snapshot} snapshot The newest round whose reveals were requested. @param {string} pair @param {Point[]} history */
export function renderMembers(snapshot, pair, history) {
  const pairIndex = snapshot.committee.pairs.indexOf(pair);
  const median = snapshot.results[pairIndex]?.price;
  const outcome = pairIndex < 0 ? "not listed" : median === undefined ? "no price" : `median ${formatPrice(median)}`;
  setText("reveal-detail", `Round ${formatInteger(snapshot.round)} · ${outcome}`);

  const entries = (pairIndex < 0 ? [] : snapshot.committee.members).map((member, index) => {
    const code = snapshot.reveals?.get(index)?.[pairIndex];
    const price = code ? formatPriceCode(code) : undefined;
    return { ...member, index, price, deviationBps: price && median ? computeDeviationBps(price, median) : undefined };
  });
  const scaleBps = Math.min(MAX_SCALE_BPS, Math.max(MIN_SCALE_BPS, ...entries.map((entry) => Math.abs(entry.deviationBps ?? 0))));
  // Anomalies come first. The other members keep the committee's order, so that their rows do not move.
  /** @param {(typeof entries)[number]} entry */
  const isAnomalous = ({ price, deviationBps = 0 }) => price === undefined || Math.abs(deviationBps) > MAX_SCALE_BPS;
  entries.sort((left, right) => Number(isAnomalous(right)) - Number(isAnomalous(left)));
  const points = history.filter((point) => point.committeeHash === snapshot.committeeHash);

  const body = getElement("member-rows", HTMLTableSectionElement);
  while (body.rows.length > entries.length) body.deleteRow(-1);
  for (const [rowIndex, entry] of entries.entries()) {
    const { name, weight, index, price, deviationBps } = entry;
    const row = body.rows[rowIndex] ?? body.insertRow();
    const countedRoundCount = points.filter((point) => hasMember(point.counted, index)).length;
    setCell(row, 0, name).title = name;
    setCell(row, 1, formatInteger(weight), "optional muted");
    setCell(row, 2, points.length === 0 ? "" : `${Math.floor((100 * countedRoundCount) / points.length)}%`, "optional muted");
    setCell(row, 3, price ? formatPrice(price) : describeMissingPrice(snapshot, index), price ? "" : "warning");
    const barCell = setCell(row, 4, "", "deviation");
    barCell.replaceChildren();
    renderBar(barCell, (deviationBps ?? 0) / scaleBps);
    setCell(row, 5, deviationBps === undefined ? "" : `${formatSigned(deviationBps, 1)} bps`, isAnomalous(entry) ? "bad" : "");
  }
}
