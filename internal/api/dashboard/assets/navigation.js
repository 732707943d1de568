import { getElement, setText } from "./dom.js";
import { formatDateTime, formatInteger } from "./format.js";
import { holdRound, updateSelection } from "./selection.js";
import { parseTarget } from "./target.js";

/**
 * @import { HeldRound } from "./held-round.js"
 * @import { Target } from "./target.js"
 * @typedef {object} NavigationState
 * @property {Target | undefined} [target] Undefined while the page is live.
 * @property {string} [invalidText] The fragment's target, if it is neither a round nor a time.
 * @property {HeldRound | undefined} [snapshot] The round of `target`, or the latest one, once it has loaded.
 * @property {string} [problem] Why `snapshot` has not loaded.
 * @property {boolean} [isStale] Whether `snapshot` was stale at the time of `target`.
 * @property {number} latestRound
 * @property {number} nowMs
 */

/** @param {NavigationState} state */
function describeTarget({ target, snapshot, problem, latestRound, isStale }) {
  if (target === undefined) return "";
  const name = "round" in target ? `Round ${formatInteger(target.round)}` : `The round at ${formatDateTime(target.timeMs)}`;
  if (snapshot === undefined) return problem ? `${name} did not load: ${problem}.` : `${name} is loading.`;

  const shown = `round ${formatInteger(snapshot.round)}`;
  if (snapshot.absence === "pruned")
    return `${name} precedes this node's history. Holding its first, ${shown} of ${formatDateTime(snapshot.timestampMs)}.`;
  if (snapshot.absence === "unknown") return `${name} is unknown: a restart may have lost it. Holding the next, ${shown}.`;
  if ("round" in target) return snapshot.absence ? `${name} was skipped. Holding ${shown}.` : `Holding ${shown}.`;

  const time = formatDateTime(target.timeMs);
  if (snapshot.timestampMs > target.timeMs) return `No round precedes ${time}. Holding the first, ${shown}.`;
  const warning = isStale ? " Its prices are stale at that time." : "";
  return `Holding ${shown}, the newest at ${time}${snapshot.round >= latestRound ? " so far" : ""}.${warning}`;
}

/** The controls that open, hold and step through past rounds. */
export class RoundNavigation {
  #input = getElement("target", HTMLInputElement);
  #previousButton = getElement("previous-round", HTMLButtonElement);
  #nextButton = getElement("next-round", HTMLButtonElement);
  /** @type {NavigationState} */
  #state = { latestRound: 0, nowMs: 0 };
  /** A submitted text that is neither a round nor a time. It leaves the selection as it is. */
  #rejectedText = "";

  constructor() {
    getElement("navigation", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#openText(this.#input.value.trim());
    });
    this.#previousButton.addEventListener("click", () => {
      this.#stepTo(this.#previousRound);
    });
    this.#nextButton.addEventListener("click", () => {
      this.#stepTo(this.#nextRound);
    });
    getElement("hold", HTMLButtonElement).addEventListener("click", () => {
      this.#input.value = "";
      holdRound(this.#state.target ? "" : (this.#state.snapshot?.round ?? ""));
    });
    window.addEventListener("hashchange", () => {
      this.#rejectedText = "";
    });
  }

  /** @param {NavigationState} state */
  render(state) {
    if (this.#state.target && !state.target) this.#input.value = "";
    this.#state = state;
    // A button with the disabled attribute would lose the keyboard focus while a round loads.
    this.#previousButton.ariaDisabled = String(this.#previousRound === undefined);
    this.#nextButton.ariaDisabled = String(this.#nextRound === undefined);
    setText("hold", state.target ? "Back to live" : "Hold", state.target ? "primary" : "");

    const invalidText = this.#rejectedText || state.invalidText;
    const rejection = invalidText && `“${invalidText}” is neither a round nor a time such as 14:05 or 2027-01-31 14:05:00.`;
    setText("navigation-note", rejection || describeTarget(state), rejection || state.problem ? "bad" : "");
  }

  /** Steps count from the target while it loads, so that none is lost. */
  get #currentRound() {
    const { snapshot, target } = this.#state;
    return snapshot?.round ?? (target && "round" in target ? target.round : NaN);
  }

  get #previousRound() {
    const round = this.#state.snapshot?.previousRound ?? this.#currentRound - 1;
    return round >= 1 ? round : undefined;
  }

  get #nextRound() {
    return this.#currentRound < this.#state.latestRound ? this.#currentRound + 1 : undefined;
  }

  /** @param {number | undefined} round */
  #stepTo(round) {
    if (round === undefined) return;
    holdRound(round);
    // The next press can precede the hashchange event.
    this.#state = { ...this.#state, target: { round }, snapshot: undefined };
  }

  /** @param {string} text */
  #openText(text) {
    const { nowMs, target: heldTarget, snapshot } = this.#state;
    const target = parseTarget(text, nowMs, heldTarget && snapshot?.timestampMs);
    this.#rejectedText = target ? "" : text;
    this.render(this.#state);

    if (text === "") holdRound("");
    if (target === undefined) return;
    if ("round" in target) holdRound(target.round);
    else updateSelection({ round: "", time: new Date(target.timeMs).toISOString().replace(".000", "") });
  }
}
