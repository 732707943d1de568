import { computeScale, drawAxes, findKeyTarget, findNearestIndex } from "./chart.js";
import { appendShape, getElement, setText } from "./dom.js";
import { formatDateTime, formatInteger, formatPrice } from "./format.js";
import { holdRound } from "./selection.js";

/** @import { Candle } from "./api.js" */

const CANDLE_COUNT = 60;

/** @param {number} timeMs @param {number} intervalMs */
const findIntervalEnd = (timeMs, intervalMs) => (Math.floor(timeMs / intervalMs) + 1) * intervalMs;

/**
 * Ends the candles at the latest round, or centers them on an earlier one that they would not show.
 * @param {number} intervalMs
 * @param {number} shownMs
 * @param {number} latestMs
 */
export function selectCandleRange(intervalMs, shownMs, latestMs) {
  const durationMs = CANDLE_COUNT * intervalMs;
  const latestEndMs = findIntervalEnd(latestMs, intervalMs);
  const toMs = shownMs >= latestEndMs - durationMs ? latestEndMs : findIntervalEnd(shownMs, intervalMs) + durationMs / 2;
  return { fromMs: toMs - durationMs, toMs, intervalMs };
}

/** @param {Candle} candle */
function listGaps({ gaps = {} }) {
  const counts = Object.entries({ "without a price": gaps.no_price, "not listed": gaps.not_listed, skipped: gaps.skipped });
  return [
    ...counts.flatMap(([name, count]) => (count ? [`${formatInteger(count)} ${name}`] : [])),
    ...(gaps.unknown ? ["unknown rounds"] : []),
  ];
}

/** @param {Candle} candle */
function describeCandle(candle) {
  const prices = Object.entries({ Open: candle.open, High: candle.high, Low: candle.low, Close: candle.close });
  return [
    formatDateTime(candle.start_ms),
    ...prices.flatMap(([name, value]) => (value ? [`${name} ${formatPrice(value.price)}`] : [])),
    `${formatInteger(candle.priced_count)} priced`,
    ...listGaps(candle),
    ...(candle.complete ? [] : ["incomplete"]),
  ].join(" · ");
}

/** The candles of the selected pair. A pointer or the keys move a cursor, and a click, a tap or Enter holds its candle's close. */
export class CandleChart {
  #svg = getElement("candles", SVGSVGElement);
  /** @type {Candle[]} */
  #candles = [];
  #shownMs = 0;
  /** @type {number | undefined} */
  #cursorMs;
  /** @type {number[]} */
  #centers = [];

  constructor() {
    new ResizeObserver(this.#draw).observe(this.#svg);
    /** @param {MouseEvent} event */
    const findCandle = (event) => this.#candles[findNearestIndex(this.#svg, event, this.#centers)];
    this.#svg.addEventListener("pointermove", (event) => {
      this.#moveCursor(findCandle(event));
    });
    for (const type of ["pointerleave", "blur"]) this.#svg.addEventListener(type, this.#moveCursor.bind(this, undefined));
    this.#svg.addEventListener("click", (event) => {
      const close = findCandle(event)?.close;
      if (close) holdRound(close.round);
    });
    this.#svg.addEventListener("keydown", (event) => {
      const candle = findKeyTarget(event, this.#candles, this.#cursorIndex);
      if (candle) this.#moveCursor(candle);
      if (event.key === "Enter" && candle?.close) holdRound(candle.close.round);
    });
  }

  /** @param {Candle[]} candles @param {number} shownMs */
  render(candles, shownMs) {
    if (candles === this.#candles && shownMs === this.#shownMs) return;
    this.#candles = candles;
    this.#shownMs = shownMs;
    this.#draw();
  }

  get #cursorIndex() {
    return Math.max(
      0,
      this.#candles.findLastIndex(({ start_ms }) => start_ms <= (this.#cursorMs ?? this.#shownMs)),
    );
  }

  /** @param {Candle | undefined} candle */
  #moveCursor(candle) {
    this.#cursorMs = candle?.start_ms;
    this.#draw();
  }

  #draw = () => {
    const svg = this.#svg;
    const [candles, cursorIndex] = [this.#candles, this.#cursorIndex];
    const [first, last, cursor] = [candles[0], candles.at(-1), candles[cursorIndex]];
    const readout = cursor ? describeCandle(cursor) : "";
    setText("candles-readout", readout);
    svg.replaceChildren();
    if (first === undefined || last === undefined) return;
    Object.assign(svg, { ariaValueMin: 0, ariaValueMax: candles.length - 1, ariaValueNow: cursorIndex, ariaValueText: readout });

    const scale = computeScale(
      candles.flatMap(({ high, low }) => (high && low ? [Number(high.price), Number(low.price)] : [])),
      svg,
    );
    const { top, bottom, width, getY } = scale;
    const step = width / candles.length;
    this.#centers = candles.map((_, index) => (index + 0.5) * step);
    drawAxes(svg, scale, first.start_ms, last.start_ms);
    for (const [index, candle] of candles.entries()) {
      const { open, high, low, close } = candle;
      const x = (index + 0.5) * step;
      if (listGaps(candle).length > 0)
        appendShape(svg, "rect", { class: "no-price", x: index * step, y: top, width: step, height: bottom - top });
      if (!(open && high && low && close)) continue;
      const [openY, closeY] = [getY(Number(open.price)), getY(Number(close.price))];
      const direction = Number(close.price) < Number(open.price) ? "falling" : "rising";
      appendShape(svg, "line", { class: direction, x1: x, x2: x, y1: getY(Number(high.price)), y2: getY(Number(low.price)) });
      const body = { x: x - 0.3 * step, y: Math.min(openY, closeY), width: 0.6 * step, height: Math.abs(openY - closeY) || 1 };
      appendShape(svg, "rect", { class: direction, ...body });
    }
    const cursorX = (cursorIndex + 0.5) * step;
    appendShape(svg, "line", { class: "cursor", x1: cursorX, x2: cursorX, y1: top, y2: bottom });
  };
}
