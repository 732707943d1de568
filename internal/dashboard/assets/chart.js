import { formatInteger, formatPrice, formatTime, getElement, setText } from "./dom.js";

/**
 * @import { Point } from "./api.js"
 * @typedef {{x: number, price: number, low: number, high: number}} Vertex
 */

const TOP_MARGIN = 10;
const BOTTOM_MARGIN = 22;
const LABEL_CHARACTER_WIDTH = 7;

/** @param {number} tick */
const formatTick = (tick) =>
  tick.toLocaleString("en-US", { maximumSignificantDigits: 10, notation: tick > 0 && tick < 1e-4 ? "scientific" : "standard" });

/** Returns 3 to 7 round values that enclose the range. @param {number} min @param {number} max */
function computeTicks(min, max) {
  const padding = min === max ? min / 10_000 : 0;
  const roughStep = (max - min + 2 * padding) / 5;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= roughStep) ?? 10);
  const [first, last] = [Math.floor((min - padding) / step), Math.ceil((max + padding) / step)];
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

/** Splits the line at no_price and at skipped rounds, so that it never implies a price. @param {Point[]} points @param {(point: Point) => number} getX */
function splitSegments(points, getX) {
  /** @type {Vertex[][]} */
  const segments = [];
  for (const [index, point] of points.entries()) {
    const { result } = point;
    if (result === undefined) continue;
    const previous = points[index - 1];
    if (previous?.result === undefined || previous.round !== point.round - 1) segments.push([]);
    segments.at(-1)?.push({ x: getX(point), price: Number(result.price), low: Number(result.low), high: Number(result.high) });
  }
  return segments;
}

/** @param {Point} point */
function describePoint({ round, timestampMs, result }) {
  const value = result
    ? `${formatPrice(result.price)} (low ${formatPrice(result.low)}, high ${formatPrice(result.high)})`
    : "no price";
  return `Round ${formatInteger(round)} · ${formatTime(timestampMs)} UTC · ${value}`;
}

/** The history chart of the selected pair. */
export class Chart {
  #svg = getElement("chart", SVGSVGElement);
  /** @type {Point[]} */
  #points = [];
  #message = "";
  /** @type {number | undefined} */
  #pointerX;

  constructor() {
    new ResizeObserver(this.#draw).observe(this.#svg);
    for (const type of /** @type {const} */ (["pointerdown", "pointermove", "pointerleave"])) {
      this.#svg.addEventListener(type, (event) => {
        this.#pointerX = type === "pointerleave" ? undefined : event.clientX - this.#svg.getBoundingClientRect().left;
        this.#draw();
      });
    }
  }

  /** @param {Point[]} points @param {string} message Replaces the readout if not empty. */
  render(points, message) {
    this.#points = points;
    this.#message = message;
    this.#draw();
  }

  /** @param {string} tag @param {Record<string, string | number>} attributes @param {string} text */
  #appendShape(tag, attributes, text = "") {
    const shape = this.#svg.appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
    for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
    shape.textContent = text;
  }

  #draw = () => {
    const points = this.#points;
    const [first, last] = [points[0], points.at(-1)];
    this.#svg.replaceChildren();
    if (first === undefined || last === undefined) {
      setText("chart-readout", this.#message);
      return;
    }
    const values = points.flatMap(({ result }) => (result ? [Number(result.low), Number(result.high)] : []));
    const ticks = values.length === 0 ? [] : computeTicks(Math.min(...values), Math.max(...values));
    const [minValue = 0, maxValue = 1] = [ticks[0], ticks.at(-1)];
    const width =
      this.#svg.clientWidth - 12 - LABEL_CHARACTER_WIDTH * Math.max(0, ...ticks.map((tick) => formatTick(tick).length));
    const bottom = this.#svg.clientHeight - BOTTOM_MARGIN;
    const durationMs = last.timestampMs - first.timestampMs;
    /** @param {Point} point */
    const getX = (point) => (durationMs === 0 ? width : 3 + ((width - 3) * (point.timestampMs - first.timestampMs)) / durationMs);
    /** @param {number} value */
    const getY = (value) => bottom - ((bottom - TOP_MARGIN) * (value - minValue)) / (maxValue - minValue);

    for (const tick of ticks) {
      this.#appendShape("line", { class: "gridline", x1: 0, x2: width, y1: getY(tick), y2: getY(tick) });
      this.#appendShape("text", { x: width + 8, y: getY(tick) + 4 }, formatTick(tick));
    }
    for (const [index, anchor] of ["start", "middle", "end"].entries()) {
      const label = formatTime(first.timestampMs + (durationMs * index) / 2) + (anchor === "end" ? " UTC" : "");
      this.#appendShape("text", { x: (width * index) / 2, y: bottom + 18, "text-anchor": anchor }, label);
    }
    for (const segment of splitSegments(points, getX)) {
      /** @param {"price" | "low" | "high"} field */
      const listCoordinates = (field) => segment.map((vertex) => `${vertex.x},${getY(vertex[field])}`);
      this.#appendShape("path", {
        class: "band",
        d: `M${[...listCoordinates("high"), ...listCoordinates("low").reverse()].join(" ")}Z`,
      });
      // The zero-length ending draws a segment of one round as a dot.
      this.#appendShape("path", { class: "median", d: `M${listCoordinates("price").join(" ")}h0` });
    }
    // A full-height column, because a mark at any one height would read as a price.
    const roundWidth = Math.max(1, width / Math.max(1, last.round - first.round));
    for (const point of points.filter(({ result }) => result === undefined)) {
      const [left, right] = [Math.max(0, getX(point) - roundWidth / 2), Math.min(width, getX(point) + roundWidth / 2)];
      this.#appendShape("rect", { class: "no-price", x: left, y: TOP_MARGIN, width: right - left, height: bottom - TOP_MARGIN });
    }

    const pointerX = this.#pointerX;
    let focusedPoint = last;
    if (pointerX !== undefined) {
      focusedPoint = points.reduce((best, point) =>
        Math.abs(getX(point) - pointerX) < Math.abs(getX(best) - pointerX) ? point : best,
      );
      this.#appendShape("line", { class: "cursor", x1: getX(focusedPoint), x2: getX(focusedPoint), y1: TOP_MARGIN, y2: bottom });
    }
    setText("chart-readout", this.#message || describePoint(focusedPoint));
  };
}
