import { findResult } from "./api.js";
import {
  computeDeviationBps,
  formatInteger,
  formatPrice,
  formatSigned,
  getElement,
  setCell,
  setText,
  updateText,
} from "./dom.js";

/** @import { Snapshot } from "./api.js" */

/** Bounds the rendering work of a round, whatever the pair count. */
const PAGE_SIZE = 100;

/** The searchable price list. It updates its rows in place, so that a round does not disturb focus or a click. */
export class PriceTable {
  #body = getElement("price-rows", HTMLTableSectionElement);
  #search = getElement("search", HTMLInputElement);
  #unpricedOnly = getElement("unpriced-only", HTMLInputElement);
  #previousButton = getElement("previous-page", HTMLButtonElement);
  #nextButton = getElement("next-page", HTMLButtonElement);
  #pageIndex = 0;
  #onSelect;

  /** @param {(pair: string) => void} onSelect @param {() => void} requestRender */
  constructor(onSelect, requestRender) {
    this.#onSelect = onSelect;
    /** @param {number} pageIndex */
    const showPage = (pageIndex) => {
      this.#pageIndex = pageIndex;
      getElement("price-scroller", HTMLElement).scrollTop = 0;
      requestRender();
    };
    for (const input of [this.#search, this.#unpricedOnly]) input.addEventListener("input", showPage.bind(null, 0));
    this.#previousButton.addEventListener("click", () => {
      showPage(this.#pageIndex - 1);
    });
    this.#nextButton.addEventListener("click", () => {
      showPage(this.#pageIndex + 1);
    });
  }

  #appendRow() {
    const row = this.#body.insertRow();
    const button = row.insertCell().appendChild(document.createElement("button"));
    row.addEventListener("click", () => {
      this.#onSelect(button.textContent);
    });
    return row;
  }

  /** @param {Snapshot} snapshot @param {Snapshot | undefined} previous @param {string} selectedPair */
  render(snapshot, previous, selectedPair) {
    const query = this.#search.value.trim().toUpperCase().replace("/", "-");
    const isUnpricedOnly = this.#unpricedOnly.checked;
    const matches = snapshot.committee.pairs
      .map((pair, index) => ({ pair, result: snapshot.results[index] }))
      .filter(({ pair, result }) => pair.includes(query) && !(isUnpricedOnly && result));
    const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const start = this.#pageIndex * PAGE_SIZE;
    const page = matches.slice(start, start + PAGE_SIZE);

    while (this.#body.rows.length > page.length) this.#body.deleteRow(-1);
    for (const [index, { pair, result }] of page.entries()) {
      const row = this.#body.rows[index] ?? this.#appendRow();
      row.ariaCurrent = String(pair === selectedPair);
      updateText(/** @type {Element} */ (row.querySelector("button")), pair);
      setCell(row, 1, result ? formatPrice(result.price) : "No price", result ? "" : "warning");
      const previousResult = findResult(previous, pair);
      const change =
        result && previousResult ? `${formatSigned(computeDeviationBps(result.price, previousResult.price) / 100, 3)}%` : "";
      setCell(row, 2, change, change.startsWith("+") ? "good" : change.startsWith("−") ? "bad" : "muted");
      setCell(row, 3, result ? `${computeDeviationBps(result.high, result.low).toFixed(1)} bps` : "", "optional muted");
    }
    const range = `${formatInteger(start + 1)}–${formatInteger(start + page.length)} of ${formatInteger(matches.length)}`;
    setText("page-range", page.length === 0 ? "No pair matches" : range);
    this.#previousButton.disabled = this.#pageIndex === 0;
    this.#nextButton.disabled = this.#pageIndex === lastPageIndex;
  }
}
