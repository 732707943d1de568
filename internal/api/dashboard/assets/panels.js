import { fetchCandles, fetchReveals, findResult, listRemovedPairs } from "./api.js";
import { CandleChart, selectCandleRange } from "./candles.js";
import { Chart } from "./chart.js";
import { getElement, setFailureNote, setText } from "./dom.js";
import { formatPrice } from "./format.js";
import { computeChanges, fetchChangeBase, fetchHistory, selectRange } from "./history.js";
import { renderMembers } from "./members.js";
import { PriceTable } from "./prices.js";
import { Resource } from "./resource.js";
import { describeResult } from "./results.js";
import { isValidPair, resolvePair, updateSelection } from "./selection.js";
import { renderSummary } from "./summary.js";

/**
 * @import { Candle, Snapshot } from "./api.js"
 * @import { ChartRange, History } from "./history.js"
 * @import { NodeState } from "./node-state.js"
 * @import { Selection } from "./selection.js"
 */

const CANDLE_SECONDS = new Map(Object.entries({ "1m": 60, "1h": 3600, "1d": 86_400 }));
const MAX_CANDLE_AGE_MS = 60_000;

/**
 * Shows the fragment's value in the list `name`, or the list's default.
 * @param {"change" | "history"} name
 * @param {Selection} selection
 */
function syncList(name, { parameters }) {
  const list = getElement(`${name}-length`, HTMLSelectElement);
  const options = [...list.options];
  const option = options.find(({ value }) => value === parameters.get(name)) ?? options.find((item) => item.defaultSelected);
  if (option && !option.selected) option.selected = true;
  return list.value;
}

/** `intervalSeconds` is 0 for the line. Beside candles, the members' table still needs some rounds. @param {Selection} selection */
function selectChart(selection) {
  const value = syncList("history", selection);
  const intervalSeconds = CANDLE_SECONDS.get(value) ?? 0;
  return { intervalSeconds, roundCount: intervalSeconds > 0 ? 60 : Number(value) };
}

/** The cards that show one round, and the requests that they need beside it. */
export class Panels {
  #node;
  #chart = new Chart();
  #candleChart = new CandleChart();
  /** @type {Resource<{scope: string, candles: Candle[]}>} */
  #candles;
  /** `endMs` is the time up to which the candles had rounds when the refresh interval `key` began. */
  #candleRefresh = { key: "", endMs: 0 };
  #priceTable;
  /** @type {Resource<Snapshot>} */
  #heldReveals;
  /** @type {Resource<Snapshot>} */
  #changeBase;
  /** The argument of the last refresh. @type {Snapshot | undefined} */
  #lastShown;
  /** @type {Resource<History>} */
  #history;
  /** @type {ChartRange | undefined} */
  #chartRange;
  /** The pair of a fragment that names none. It stays while it is listed, because a handover can reorder the pairs. */
  #defaultPair = "BTC-USD";

  /** @param {NodeState} node @param {() => void} onChange */
  constructor(node, onChange) {
    this.#node = node;
    this.#priceTable = new PriceTable(onChange);
    this.#heldReveals = new Resource(onChange);
    this.#changeBase = new Resource(onChange);
    this.#history = new Resource(onChange);
    this.#candles = new Resource(onChange);

    getElement("member-search", HTMLInputElement).addEventListener("input", onChange);
    for (const name of ["change", "history"]) {
      const list = getElement(`${name}-length`, HTMLSelectElement);
      list.addEventListener("change", () => {
        updateSelection({ [name]: list.value });
      });
    }
  }

  resetPastRounds() {
    this.#heldReveals.reset();
    this.#history.reset();
    this.#candles.reset();
    this.#changeBase.reset();
  }

  /** @param {Snapshot} shown @param {Selection} selection */
  refresh(shown, selection) {
    const isHeld = selection.target !== undefined;
    if (isHeld) this.#heldReveals.refresh("", shown.round, (signal) => fetchReveals(shown.round, signal));
    else this.#heldReveals.reset();

    const windowSeconds = Number(syncList("change", selection));
    const status = this.#node.status.value;
    if (status !== undefined) {
      const roundCount = Math.max(1, Math.round((1000 * windowSeconds) / status.period_ms));
      const scope = `${isHeld ? shown.round : "latest"} ${roundCount}`;
      this.#changeBase.refresh(scope, shown.round, (signal) => fetchChangeBase(shown, roundCount, this.#lastShown, signal));
    }
    this.#lastShown = shown;

    this.#refreshHistory(shown, selection);
    this.#refreshCandles(shown, selection);
  }

  /** @param {Snapshot} shown @param {Selection} selection */
  render(shown, selection) {
    const isHeld = selection.target !== undefined;
    const status = this.#node.status.currentValue;
    const pair = this.#selectPair(shown, selection);
    renderSummary(shown, status, isHeld, this.#node.reveals.value);
    const base = this.#changeBase.currentValue;
    this.#priceTable.render(shown, base && computeChanges(shown, base), pair, selection);
    setFailureNote("change-note", "Changes", this.#changeBase.problem);

    const result = findResult(shown, pair);
    const history = this.#history.value?.pair === pair ? this.#history.value : undefined;
    const isRemoved = listRemovedPairs(shown).includes(pair);
    setText("pair-name", pair);
    if (result?.price) setText("pair-price", formatPrice(result.price), "figure");
    else setText("pair-price", result ? "No price" : isRemoved ? "Removed" : "Not listed", "figure warning");
    setText(
      "pair-detail",
      result ? describeResult(result) : isRemoved ? "Its prices remain in earlier rounds and in the candles." : "",
    );
    this.#chart.render(history, shown.round, this.#node.status.value?.period_ms ?? 0);
    const { intervalSeconds } = selectChart(selection);
    const loaded = this.#candles.value;
    getElement("history", HTMLElement).classList.toggle("shows-candles", intervalSeconds > 0);
    this.#candleChart.render(loaded?.scope === `${pair} ${intervalSeconds}` ? loaded.candles : [], shown.timestampMs);
    setFailureNote("history-note", "History", (intervalSeconds > 0 ? this.#candles : this.#history).problem);

    const reveals = isHeld ? this.#heldReveals : this.#node.reveals;
    const missingNames = isHeld ? [] : (status?.missing_members ?? []);
    renderMembers(reveals.currentValue ?? shown, pair, history?.points ?? [], { ownKey: status?.public_key, missingNames });
    setFailureNote("reveal-note", "Reveals", reveals.problem);
  }

  /** @param {Snapshot} shown @param {Selection} selection */
  #selectPair(shown, { pairText }) {
    const { pairs } = shown.committee;
    if (!pairs.includes(this.#defaultPair)) this.#defaultPair = pairs[0] ?? "";
    return resolvePair(pairText, [...pairs, ...listRemovedPairs(shown)]) || this.#defaultPair;
  }

  /** @param {Snapshot} shown @param {Selection} selection */
  #refreshCandles(shown, selection) {
    const [resource, pair] = [this.#candles, this.#selectPair(shown, selection)];
    const { intervalSeconds } = selectChart(selection);
    if (intervalSeconds === 0 || !isValidPair(pair)) {
      resource.reset();
      return;
    }
    const latestMs = Math.max(shown.timestampMs, this.#node.latest.value?.timestampMs ?? 0);
    const range = selectCandleRange(1000 * intervalSeconds, shown.timestampMs, latestMs);
    // The node reads every round of the open candle, so a long one is refreshed less often.
    // The node's clock also ends a refresh interval, because no round does in a halt.
    const refreshIntervalMs = Math.min(range.intervalMs / 30, MAX_CANDLE_AGE_MS);
    const timesMs = [latestMs, this.#node.status.value?.time_ms ?? latestMs];
    const key = [range.toMs, ...timesMs.map((timeMs) => Math.floor(timeMs / refreshIntervalMs))].join();
    if (key !== this.#candleRefresh.key) this.#candleRefresh = { key, endMs: Math.min(latestMs, range.toMs) };
    const version = `${range.toMs} ${this.#candleRefresh.endMs}`;
    const scope = `${pair} ${intervalSeconds}`;
    resource.refresh(scope, version, async (signal) => ({
      scope,
      candles: await fetchCandles(pair, range, resource.value?.candles ?? [], signal),
    }));
  }

  /** @param {Snapshot} shown @param {Selection} selection */
  #refreshHistory(shown, selection) {
    const history = this.#history;
    const heldRound = selection.target && shown.round;
    const latest = this.#node.latest.value;
    // A held round can arrive before the status that announces it.
    const newest = latest && latest.round >= shown.round ? latest : shown;
    const range = selectRange(selectChart(selection).roundCount, newest.round, heldRound, this.#chartRange);
    // A range that was chosen without the latest round is not centered.
    this.#chartRange = latest && range;

    const pair = this.#selectPair(shown, selection);
    const previous = history.value;
    const isOutsideChart = previous && (shown.round < previous.from || (heldRound ?? 0) > previous.to);
    if (isOutsideChart || !isValidPair(pair)) history.reset();
    if (isValidPair(pair))
      history.refresh(pair, `${range.from} ${range.to}`, (signal) => fetchHistory(pair, range, history.value, newest, signal));
  }
}
