import { listRemovedPairs } from "./api.js";
import { getElement, setText } from "./dom.js";
import { computeRatio, formatDateTime, formatInteger } from "./format.js";
import { openPair, PriceRows } from "./price-rows.js";
import { computeBoundRatio } from "./results.js";
import { compactPair, rankMatch, updateSelection } from "./selection.js";

/**
 * @import { Snapshot } from "./api.js"
 * @import { Changes } from "./history.js"
 * @import { PriceEntry } from "./price-rows.js"
 * @import { Selection } from "./selection.js"
 */

/** Bounds the rendering work of a round, whatever the pair count. */
const PAGE_SIZE = 100;

/** Ranks a halving with a doubling, and a missing value last. @param {number | undefined} ratio */
const computeMagnitude = (ratio) => (ratio === undefined ? -1 : Math.abs(Math.log(ratio)));

/** @param {Snapshot} snapshot @param {Changes | undefined} changes @returns {PriceEntry[]} */
function listEntries({ committee, results }, changes) {
  return committee.pairs.map((pair, index) => {
    const result = results[index] ?? {};
    const spread = result.high && result.low ? computeRatio(result.high, result.low) : undefined;
    const change = changes?.ratios.get(pair);
    const isBaseMissing = changes?.pairsWithoutBase.has(pair) ?? false;
    return { pair, result, change, isBaseMissing, bounds: computeBoundRatio(result), spread };
  });
}

/** The searchable, sortable and paged price list. */
export class PriceTable {
  #rows = new PriceRows();
  #search = getElement("search", HTMLInputElement);
  #unpricedOnly = getElement("unpriced-only", HTMLInputElement);
  #previousButton = getElement("previous-page", HTMLButtonElement);
  #nextButton = getElement("next-page", HTMLButtonElement);
  #sortButtons = getElement("price-columns", HTMLTableSectionElement).querySelectorAll("button");
  #pageIndex = 0;
  /** The order on the page. `settings` is what the user chose for it, and `isSorted` is false if it predates the changes. */
  #order = { settings: "", isSorted: false, pairs: /** @type {string[]} */ ([]) };

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    /** @param {number} pageIndex */
    const showPage = (pageIndex) => {
      this.#pageIndex = pageIndex;
      getElement("price-scroller", HTMLElement).scrollTop = 0;
      requestRender();
    };
    for (const input of [this.#search, this.#unpricedOnly]) input.addEventListener("input", showPage.bind(null, 0));
    this.#search.addEventListener("keydown", this.#handleSearchKey);
    this.#previousButton.addEventListener("click", () => {
      showPage(this.#pageIndex - 1);
    });
    this.#nextButton.addEventListener("click", () => {
      showPage(this.#pageIndex + 1);
    });
    for (const button of this.#sortButtons) {
      button.addEventListener("click", () => {
        updateSelection({ sort: button.value });
        this.#order.settings = ""; // A click on the current heading sorts again.
        showPage(0);
      });
    }
  }

  /** @param {Snapshot} snapshot @param {Changes | undefined} changes @param {string} selectedPair @param {Selection} selection */
  render(snapshot, changes, selectedPair, selection) {
    const entries = listEntries(snapshot, changes);
    const removedEntries = listRemovedPairs(snapshot).map((pair) => ({ pair, isRemoved: true }));
    const isSearch = compactPair(this.#search.value) !== "";
    const matches = this.#listMatches(isSearch ? [...entries, ...removedEntries] : entries, selection.sortKey);
    const isOrderPaused = this.#updateOrder(matches, selection, selection.sortKey !== "change" || changes !== undefined);
    const { pairs } = this.#order;

    const lastPageIndex = Math.max(0, Math.ceil(pairs.length / PAGE_SIZE) - 1);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const start = this.#pageIndex * PAGE_SIZE;
    const entriesByPair = new Map([...entries, ...removedEntries].map((entry) => [entry.pair, entry]));
    const page = pairs.slice(start, start + PAGE_SIZE).map((pair) => entriesByPair.get(pair) ?? { pair });
    this.#rows.render(page, selectedPair);

    const range = `${formatInteger(start + 1)}–${formatInteger(start + page.length)} of ${formatInteger(pairs.length)}`;
    setText("page-range", page.length === 0 ? "" : range + (isOrderPaused ? " · order paused" : ""));
    setText("price-message", page.length === 0 ? "No pair matches." : "");
    this.#previousButton.disabled = this.#pageIndex === 0;
    this.#nextButton.disabled = this.#pageIndex === lastPageIndex;
    this.#renderHeadings(selection.sortKey, changes);
  }

  /** @param {KeyboardEvent} event */
  #handleSearchKey = (event) => {
    if (event.key === "ArrowDown") {
      event.preventDefault();
      this.#rows.focusRow(0);
    } else if (event.key === "Enter") {
      const [pair] = this.#order.pairs.toSorted((left, right) => this.#rankPair(left) - this.#rankPair(right));
      if (pair !== undefined) openPair(pair);
    }
  };

  /** All pairs rank equally without a search. @param {string} pair */
  #rankPair = (pair) => rankMatch(pair, compactPair(this.#search.value));

  /** @param {PriceEntry[]} entries @param {string} sortKey */
  #listMatches(entries, sortKey) {
    const isUnpricedOnly = this.#unpricedOnly.checked;
    const matches = entries
      .map((entry) => ({ ...entry, rank: this.#rankPair(entry.pair) }))
      .filter(({ rank, result }) => rank >= 0 && !(isUnpricedOnly && result?.price))
      .sort((left, right) => left.rank - right.rank);
    if (sortKey === "change" || sortKey === "bounds" || sortKey === "spread")
      matches.sort((left, right) => computeMagnitude(right[sortKey]) - computeMagnitude(left[sortKey]));
    return matches.map(({ pair }) => pair);
  }

  /**
   * A new round must not move the row that the user aims at, so it then only appends pairs. A touch screen does not
   * report what the user aims at, so there only a change of the settings sorts a live table again.
   * @param {string[]} matches
   * @param {Selection} selection
   * @param {boolean} isSorted
   * @returns {boolean} Whether the order differs from `matches`.
   */
  #updateOrder(matches, { sortKey, target, parameters }, isSorted) {
    const isLive = target === undefined;
    const settings = [this.#search.value, this.#unpricedOnly.checked, sortKey, parameters.get("change"), isLive].join();
    const isTouchScreen = matchMedia("(hover: none)").matches;
    const isTargeted = this.#rows.isTargeted || (isTouchScreen && isLive && this.#order.isSorted);
    if (settings !== this.#order.settings || !isTargeted) {
      this.#order = { settings, isSorted, pairs: matches };
      return false;
    }

    this.#order.pairs = [...new Set([...this.#order.pairs, ...matches])];
    return this.#order.pairs.some((pair, index) => pair !== matches[index]);
  }

  /** @param {string} sortKey @param {Changes | undefined} changes */
  #renderHeadings(sortKey, changes) {
    for (const { value, parentElement } of this.#sortButtons)
      if (parentElement) parentElement.ariaSort = value !== "" && value === sortKey ? "descending" : null;
    const base = changes && `Change since round ${formatInteger(changes.baseRound)}, ${formatDateTime(changes.baseTimestampMs)}`;
    setText("change-detail", base ?? "");
  }
}
