import { getElement, setCell, setText, updateText } from "./dom.js";
import { computeRatio, formatChange, formatDateTime, formatDeviation, formatInteger, formatPrice } from "./format.js";
import { compactPair, updateSelection } from "./selection.js";

/**
 * @import { Snapshot } from "./api.js"
 * @import { Changes } from "./history.js"
 */

/** Bounds the rendering work of a round, whatever the pair count. */
const PAGE_SIZE = 100;

/** Ranks a halving with a doubling, and a missing value last. @param {number | undefined} ratio */
const computeMagnitude = (ratio) => (ratio === undefined ? -1 : Math.abs(Math.log(ratio)));

/** The searchable price list. It updates its rows in place, so that a round does not disturb focus or a click. */
export class PriceTable {
  #body = getElement("price-rows", HTMLTableSectionElement);
  #search = getElement("search", HTMLInputElement);
  #unpricedOnly = getElement("unpriced-only", HTMLInputElement);
  #previousButton = getElement("previous-page", HTMLButtonElement);
  #nextButton = getElement("next-page", HTMLButtonElement);
  #sortButtons = getElement("price-columns", HTMLTableSectionElement).querySelectorAll("button");
  #pageIndex = 0;

  /** @param {() => void} requestRender */
  constructor(requestRender) {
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
    for (const button of this.#sortButtons) {
      button.addEventListener("click", () => {
        updateSelection({ sort: button.value });
        showPage(0);
      });
    }
  }

  #appendRow() {
    const row = this.#body.insertRow();
    const button = row.insertCell().appendChild(document.createElement("button"));
    row.addEventListener("click", () => {
      updateSelection({ pair: button.textContent });
      getElement("history", HTMLElement).scrollIntoView({ block: "nearest", behavior: "smooth" });
    });
    return row;
  }

  /** @param {Snapshot} snapshot @param {Changes | undefined} changes @param {string} selectedPair @param {string} sortKey */
  render(snapshot, changes, selectedPair, sortKey) {
    const query = compactPair(this.#search.value);
    const isUnpricedOnly = this.#unpricedOnly.checked;
    const matches = snapshot.committee.pairs
      .map((pair, index) => {
        const result = snapshot.results[index];
        return {
          pair,
          result,
          change: result && changes?.ratios.get(pair),
          spread: result && computeRatio(result.high, result.low),
        };
      })
      .filter(({ pair, result }) => compactPair(pair).includes(query) && !(isUnpricedOnly && result));
    if (sortKey === "change" || sortKey === "spread")
      matches.sort((left, right) => computeMagnitude(right[sortKey]) - computeMagnitude(left[sortKey]));
    for (const { value, parentElement } of this.#sortButtons)
      if (parentElement) parentElement.ariaSort = value !== "" && value === sortKey ? "descending" : null;
    const base = changes && `Change since round ${formatInteger(changes.baseRound)}, ${formatDateTime(changes.baseTimestampMs)}`;
    setText("change-detail", base ?? "");

    const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const start = this.#pageIndex * PAGE_SIZE;
    const page = matches.slice(start, start + PAGE_SIZE);

    while (this.#body.rows.length > page.length) this.#body.deleteRow(-1);
    for (const [index, { pair, result, change, spread }] of page.entries()) {
      const row = this.#body.rows[index] ?? this.#appendRow();
      row.ariaCurrent = String(pair === selectedPair);
      updateText(/** @type {Element} */ (row.querySelector("button")), pair);
      setCell(row, 1, result ? formatPrice(result.price) : "No price", result ? "" : "warning").title = result?.price ?? "";
      setCell(
        row,
        2,
        change ? formatChange(change) : "",
        change === undefined || change === 1 ? "muted" : change > 1 ? "good" : "bad",
      );
      setCell(row, 3, spread ? formatDeviation(spread).replace("+", "") : "", "muted");
    }
    const range = `${formatInteger(start + 1)}–${formatInteger(start + page.length)} of ${formatInteger(matches.length)}`;
    setText("page-range", page.length === 0 ? "No pair matches" : range);
    this.#previousButton.disabled = this.#pageIndex === 0;
    this.#nextButton.disabled = this.#pageIndex === lastPageIndex;
  }
}
