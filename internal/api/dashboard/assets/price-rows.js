import { getElement, setCell } from "./dom.js";
import { formatChange, formatDeviation } from "./format.js";
import { describeResult, formatBoundRatio, formatEvidenceAge, formatPriceCell } from "./results.js";
import { updateSelection } from "./selection.js";

/**
 * @import { Result } from "./decode.js"
 * @typedef {object} PriceEntry
 * @property {string} pair
 * @property {Result} [result] Absent if the pair is not listed.
 * @property {boolean} [isRemoved] An earlier committee has listed the pair.
 * @property {number | undefined} [change] The ratio to the price at the start of the window.
 * @property {boolean} [isBaseMissing] The pair has an estimate, but had none at the start of the window.
 * @property {number | undefined} [bounds] The ratio between the estimate and its farther bound.
 * @property {number | undefined} [spread] The ratio of high to low.
 */

/** How far each key moves the focus, in rows. */
const KEY_STEPS = new Map(
  Object.entries({ ArrowUp: -1, ArrowDown: 1, PageUp: -10, PageDown: 10, Home: -Infinity, End: Infinity }),
);

/** @param {string} pair */
export function openPair(pair) {
  updateSelection({ pair });
  getElement("history", HTMLElement).scrollIntoView({ block: "nearest", behavior: "smooth" });
}

/** The height of the alerts, the round controls and the tiles together, while the layout is locked. @type {number | undefined} */
let lockedHeight;

/** @param {string[]} ids */
const sumHeights = (...ids) => ids.reduce((sum, id) => sum + getElement(id, HTMLElement).getBoundingClientRect().height, 0);

function resizeTiles() {
  const { style } = getElement("tiles", HTMLElement);
  style.height = lockedHeight === undefined ? "" : `${Math.max(0, lockedHeight - sumHeights("banner", "navigation"))}px`;
  style.overflow = lockedHeight === undefined ? "" : "hidden";
}

/** While locked, a new alert takes its height from the tiles instead of moving the rows under the pointer. @param {boolean} isLocked */
function setLayoutLock(isLocked) {
  lockedHeight = isLocked ? sumHeights("banner", "navigation", "tiles") : undefined;
  resizeTiles();
}

/** @param {string} pair */
function createRow(pair) {
  const row = document.createElement("tr");
  const button = document.createElement("button");
  button.textContent = pair;
  row.insertCell().append(button);
  row.addEventListener("click", openPair.bind(null, pair));
  return row;
}

/** @param {HTMLTableRowElement} row @param {PriceEntry} entry */
function updateRow(row, { result, isRemoved, change, isBaseMissing, bounds, spread }) {
  const priceCell = setCell(row, 1, isRemoved ? "Removed" : formatPriceCell(result), result?.price ? "" : "warning");
  priceCell.title = result?.price ?? describeResult(result ?? {});

  const changeClass = change === undefined || change === 1 ? "muted" : change > 1 ? "good" : "bad";
  const changeCell = setCell(row, 2, change ? formatChange(change) : isBaseMissing ? "No base" : "", changeClass);
  changeCell.title = isBaseMissing ? "The pair had no estimate at the start of the window." : "";
  const quoteClass = result?.price ? "muted" : "warning";
  setCell(row, 3, bounds ? formatBoundRatio(bounds) : "", quoteClass);
  setCell(row, 4, result?.estimate ? formatEvidenceAge(result) : "", `optional ${quoteClass}`);
  setCell(row, 5, spread ? formatDeviation(spread).replace("+", "") : "", "optional muted");
}

/** The body of the price table. A row keeps its pair for life, and all rows are one stop of the Tab key. */
export class PriceRows {
  #body = getElement("price-rows", HTMLTableSectionElement);
  /** @type {Map<string, HTMLTableRowElement>} */
  #rows = new Map();

  constructor() {
    this.#body.addEventListener("keydown", (event) => {
      const step = KEY_STEPS.get(event.key);
      if (step === undefined || event.altKey || event.metaKey || event.ctrlKey) return;
      event.preventDefault();
      this.focusRow(this.#buttons.findIndex((button) => button === event.target) + step);
    });
    this.#body.addEventListener("pointerenter", setLayoutLock.bind(null, true));
    this.#body.addEventListener("pointerleave", setLayoutLock.bind(null, false));
    // A ResizeObserver would run after the browser has seen the rows leave the pointer.
    const observer = new MutationObserver(resizeTiles);
    for (const id of ["banner", "navigation"])
      observer.observe(getElement(id, HTMLElement), { childList: true, characterData: true, subtree: true });
    this.#body.addEventListener("focusin", () => {
      this.#updateTabStop();
    });
  }

  /** Whether the user may be about to select a row. */
  get isTargeted() {
    return this.#body.matches(":hover, :focus-within");
  }

  /** @param {number} index It is clamped to the rows. */
  focusRow(index) {
    const buttons = this.#buttons;
    buttons[Math.min(Math.max(index, 0), buttons.length - 1)]?.focus();
  }

  /** @param {PriceEntry[]} entries @param {string} selectedPair */
  render(entries, selectedPair) {
    const pairs = new Set(entries.map(({ pair }) => pair));
    for (const [pair, row] of this.#rows) {
      if (pairs.has(pair)) continue;
      row.remove();
      this.#rows.delete(pair);
    }

    for (const [index, entry] of entries.entries()) {
      const row = this.#rows.get(entry.pair) ?? createRow(entry.pair);
      this.#rows.set(entry.pair, row);
      if (this.#body.rows[index] !== row) this.#body.insertBefore(row, this.#body.rows[index] ?? null);
      row.ariaCurrent = String(entry.pair === selectedPair);
      updateRow(row, entry);
    }
    this.#updateTabStop();
  }

  get #buttons() {
    return [...this.#body.querySelectorAll("button")];
  }

  #updateTabStop() {
    const buttons = this.#buttons;
    const tabStop = this.#body.querySelector(":focus") ?? this.#body.querySelector("[aria-current=true] button") ?? buttons[0];
    for (const button of buttons) button.tabIndex = button === tabStop ? 0 : -1;
  }
}
