import { appendShape, getElement, setText } from "./dom.js";
import { formatDateTime, formatInteger, formatPrice } from "./format.js";
import { listRoundGaps } from "./history.js";
import { getMedian, summarizeResult } from "./results.js";
import { holdRound } from "./selection.js";

/**
 * @import { Point } from "./api.js"
 * @import { Gap, History } from "./history.js"
 * @typedef {{x: number, median: number, low: number, high: number}} Vertex
 * @typedef {ReturnType<typeof computeLayout>} Layout
 */

const TOP_MARGIN = 10;
const BOTTOM_MARGIN = 22;
const LABEL_CHARACTER_WIDTH = 7;
/** How far each key moves the cursor, in points. */
const KEY_STEPS = new Map(
  Object.entries({ ArrowLeft: -1, ArrowRight: 1, PageUp: -20, PageDown: 20, Home: -Infinity, End: Infinity }),
);

/** @param {number} tick */
const formatTick = (tick) => formatPrice(String(Number(tick.toPrecision(10))));

/** Returns 3 to 7 round values that enclose the range. @param {number} min @param {number} max */
function computeTicks(min, max) {
  const padding = min === max ? min / 10_000 : 0;
  const roughStep = (max - min + 2 * padding) / 5;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= roughStep) ?? 10);
  const first = Math.floor((min - padding) / step);
  const last = Math.ceil((max + padding) / step);
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

/** The band is that of the bounds, where a missing one is infinite. In format 1 it is from low to high. @param {Point} point */
function findValues({ result }) {
  const median = getMedian(result);
  const [low = -Infinity, high = Infinity] = result.estimate
    ? [result.lower_bound, result.upper_bound]
    : [result.low, result.high];
  return median === undefined ? undefined : { median: Number(median), low: Number(low), high: Number(high) };
}

/** Returns the vertical scale of `values`, and the area that its labels leave. @param {number[]} values @param {Element} svg */
export function computeScale(values, { clientWidth, clientHeight }) {
  const ticks = values.length === 0 ? [] : computeTicks(Math.min(...values), Math.max(...values));
  const minValue = ticks[0] ?? 0;
  const maxValue = ticks.at(-1) ?? 1;

  const width = Math.max(
    0,
    clientWidth - 12 - LABEL_CHARACTER_WIDTH * Math.max(0, ...ticks.map((tick) => formatTick(tick).length)),
  );
  const bottom = Math.max(TOP_MARGIN, clientHeight - BOTTOM_MARGIN);
  /** @param {number} value */
  const getY = (value) => bottom - (bottom - TOP_MARGIN) * Math.min(Math.max((value - minValue) / (maxValue - minValue), 0), 1);
  return { ticks, width, top: TOP_MARGIN, bottom, getY };
}

/** @param {Element} svg @param {ReturnType<typeof computeScale>} scale @param {number} startMs @param {number} endMs */
export function drawAxes(svg, { ticks, width, bottom, getY }, startMs, endMs) {
  for (const tick of ticks) {
    appendShape(svg, "line", { class: "gridline", x1: 0, x2: width, y1: getY(tick), y2: getY(tick) });
    appendShape(svg, "text", { x: width + 8, y: getY(tick) + 4 }, formatTick(tick));
  }

  const startLabel = formatDateTime(startMs);
  const endLabel = formatDateTime(endMs);
  const hasRoomForDate = width > 2 * LABEL_CHARACTER_WIDTH * endLabel.length;
  const showsDate = hasRoomForDate && startLabel.slice(0, 10) !== endLabel.slice(0, 10);
  appendShape(svg, "text", { x: 0, y: bottom + 18 }, startLabel.replace(" UTC", ""));
  appendShape(svg, "text", { x: "100%", y: bottom + 18, "text-anchor": "end" }, showsDate ? endLabel : endLabel.slice(11));
}

/** @param {Element} svg @param {MouseEvent} event @param {number[]} positions */
export function findNearestIndex(svg, { clientX }, positions) {
  const pointerX = clientX - svg.getBoundingClientRect().left;
  const distances = positions.map((x) => Math.abs(x - pointerX));
  return distances.indexOf(Math.min(...distances));
}

/**
 * Returns the item that a key selects from the cursor at `index`, and then consumes the event.
 * @template T
 * @param {KeyboardEvent} event
 * @param {T[]} items
 * @param {number} index
 */
export function findKeyTarget(event, items, index) {
  const step = event.key === "Enter" ? 0 : KEY_STEPS.get(event.key);
  if (step === undefined || items.length === 0 || event.altKey || event.metaKey || event.ctrlKey) return undefined;
  event.preventDefault();
  return items[Math.min(Math.max(index + step, 0), items.length - 1)];
}

/** @param {Point[]} points @param {{round: number, timestampMs: number}} first @param {Point} last @param {Element} svg */
function computeLayout(points, first, last, svg) {
  const scale = computeScale(points.flatMap((point) => Object.values(findValues(point) ?? {})).filter(Number.isFinite), svg);
  const { width } = scale;
  const durationMs = last.timestampMs - first.timestampMs;
  /** @param {{timestampMs: number}} point */
  const getX = (point) => (durationMs === 0 ? width : 3 + ((width - 3) * (point.timestampMs - first.timestampMs)) / durationMs);
  return { ...scale, first, last, getX };
}

/**
 * Splits the line at missing rounds and wherever a firm price begins or ends, so that it never implies one.
 * @param {Point[]} points
 * @param {(point: Point) => number} getX
 */
function splitSegments(points, getX) {
  /** @type {{isFirm: boolean, vertices: Vertex[]}[]} */
  const segments = [];
  for (const [index, point] of points.entries()) {
    const values = findValues(point);
    if (values === undefined) continue;
    const [previous, isFirm] = [points[index - 1], point.result.price !== undefined];
    const isContinued = previous?.round === point.round - 1 && getMedian(previous.result) && segments.at(-1)?.isFirm === isFirm;
    if (!isContinued) segments.push({ isFirm, vertices: [] });
    segments.at(-1)?.vertices.push({ x: getX(point), ...values });
  }
  return segments;
}

/** @param {Point} point */
const describePoint = ({ round, timestampMs, result }) =>
  `Round ${formatInteger(round)} · ${formatDateTime(timestampMs)} · ${summarizeResult(result)}`;

/** The history chart of the selected pair. A pointer or the keys move a cursor, and a click, a tap or Enter holds its round. */
export class Chart {
  #svg = getElement("chart", SVGSVGElement);
  /** @type {Point[]} */
  #points = [];
  /** @type {History | undefined} */
  #history;
  #periodMs = 0;
  #shownRound = 0;
  /** @type {number | undefined} */
  #cursorRound;
  /** @type {(point: Point) => number} */
  #getX = () => 0;

  constructor() {
    new ResizeObserver(this.#draw).observe(this.#svg);
    this.#svg.addEventListener("pointermove", (event) => {
      this.#moveCursor(this.#findNearestRound(event));
    });
    for (const type of ["pointerleave", "blur"]) this.#svg.addEventListener(type, this.#moveCursor.bind(this, undefined));
    this.#svg.addEventListener("click", (event) => {
      const round = this.#findNearestRound(event);
      if (round !== undefined) holdRound(round);
    });
    this.#svg.addEventListener("keydown", this.#handleKey);
  }

  /** @param {History | undefined} history @param {number} shownRound @param {number} periodMs */
  render(history, shownRound, periodMs) {
    if (history === this.#history && shownRound === this.#shownRound && periodMs === this.#periodMs) return;
    this.#history = history;
    this.#points = history?.points ?? [];
    this.#periodMs = periodMs;
    this.#shownRound = shownRound;
    this.#draw();
  }

  get #cursorIndex() {
    return Math.max(
      0,
      this.#points.findLastIndex(({ round }) => round <= (this.#cursorRound ?? this.#shownRound)),
    );
  }

  /** @param {number | undefined} round */
  #moveCursor(round) {
    this.#cursorRound = round;
    this.#draw();
  }

  /** @param {MouseEvent} event */
  #findNearestRound(event) {
    return this.#points[findNearestIndex(this.#svg, event, this.#points.map(this.#getX))]?.round;
  }

  /** @param {KeyboardEvent} event */
  #handleKey = (event) => {
    const point = findKeyTarget(event, this.#points, this.#cursorIndex);
    if (point === undefined) return;
    if (event.key === "Enter") holdRound(point.round);
    this.#moveCursor(event.key === "Enter" ? undefined : point.round);
  };

  #draw = () => {
    const first = this.#points[0];
    const last = this.#points.at(-1);
    const cursor = this.#points[this.#cursorIndex];
    const readout = cursor ? describePoint(cursor) : "";
    setText("chart-readout", readout);
    this.#svg.replaceChildren();
    if (first === undefined || last === undefined || cursor === undefined) return;

    this.#svg.ariaValueMin = String(first.round);
    this.#svg.ariaValueMax = String(last.round);
    this.#svg.ariaValueNow = String(cursor.round);
    this.#svg.ariaValueText = readout;

    const gaps = this.#history ? listRoundGaps(this.#history) : [];
    const startRound = Math.min(first.round, gaps[0]?.from ?? Infinity);
    const layout = computeLayout(this.#points, this.#estimateTime(startRound, first), last, this.#svg);
    const { bottom, getX, getY } = layout;
    this.#getX = getX;
    drawAxes(this.#svg, layout, layout.first.timestampMs, last.timestampMs);
    for (const gap of gaps) this.#drawGap(gap, layout);
    this.#drawPrices(layout);
    this.#drawUnpricedRounds(layout);
    appendShape(this.#svg, "line", { class: "cursor", x1: getX(cursor), x2: getX(cursor), y1: TOP_MARGIN, y2: bottom });
    const median = getMedian(cursor.result);
    if (median) appendShape(this.#svg, "circle", { cx: getX(cursor), cy: getY(Number(median)), r: 4 });
  };

  /** An unpublished round has no timestamp, so it counts back in periods from `next`. @param {number} round @param {Point} next */
  #estimateTime(round, next) {
    return { round, timestampMs: next.timestampMs - (next.round - round) * this.#periodMs };
  }

  /** @param {Gap} gap @param {Layout} layout */
  #drawGap({ kind, from, to, next }, { bottom, getX }) {
    const left = Math.max(0, getX(this.#estimateTime(from - 0.5, next)));
    const width = Math.max(1, getX(this.#estimateTime(to + 0.5, next)) - left);
    appendShape(this.#svg, "rect", { class: "gap", x: left, y: TOP_MARGIN, width, height: bottom - TOP_MARGIN });
    const label = `${formatInteger(to - from + 1)} ${kind}`;
    const [x, y] = [left + width / 2, (TOP_MARGIN + bottom) / 2];
    if (width < 2 * LABEL_CHARACTER_WIDTH) return;
    const transform = `rotate(${width < LABEL_CHARACTER_WIDTH * label.length ? -90 : 0} ${x} ${y})`;
    appendShape(this.#svg, "text", { class: "gap-label", x, y: y + 4, "text-anchor": "middle", transform }, label);
  }

  /** @param {Layout} layout */
  #drawPrices({ getX, getY }) {
    for (const { isFirm, vertices } of splitSegments(this.#points, getX)) {
      /** @param {"median" | "low" | "high"} field */
      const listCoordinates = (field) => vertices.map((vertex) => `${vertex.x},${getY(vertex[field])}`);
      const outline = [...listCoordinates("high"), ...listCoordinates("low").reverse()];
      appendShape(this.#svg, "path", { class: "band", d: `M${outline.join(" ")}Z` });
      // The zero-length ending draws a segment of one round as a dot.
      appendShape(this.#svg, "path", { class: isFirm ? "median" : "estimate", d: `M${listCoordinates("median").join(" ")}h0` });
    }
  }

  /** Draws full-height columns, because a mark at any one height would read as a price. @param {Layout} layout */
  #drawUnpricedRounds({ first, last, width, bottom, getX }) {
    const roundWidth = Math.max(1, width / Math.max(1, last.round - first.round));
    for (const point of this.#points.filter(({ result }) => result.price === undefined)) {
      const left = Math.max(0, getX(point) - roundWidth / 2);
      const right = Math.min(width, getX(point) + roundWidth / 2);
      appendShape(this.#svg, "rect", {
        class: "no-price",
        x: left,
        y: TOP_MARGIN,
        width: Math.max(0, right - left),
        height: bottom - TOP_MARGIN,
      });
    }
  }
}
