import { getElement, setText } from "./dom.js";
import { formatDateTime, formatInteger } from "./format.js";
import { holdRound, parseTarget, updateSelection } from "./selection.js";

/**
 * @import { Snapshot } from "./api.js"
 * @import { Target } from "./selection.js"
 */

/** @param {Target} target @param {Snapshot | undefined} snapshot @param {string} problem @param {number} latestRound */
function describeTarget(target, snapshot, problem, latestRound) {
  if ("error" in target) return target.error;
  const name = "round" in target ? `Round ${formatInteger(target.round)}` : `The round at ${formatDateTime(target.timeMs)}`;
  if (snapshot === undefined) return problem ? `${name} did not load: ${problem}.` : `${name} is loading.`;
  const shown = `round ${formatInteger(snapshot.round)}`;
  if ("round" in target) return snapshot.round === target.round ? `Holding ${shown}.` : `${name} was skipped. Holding ${shown}.`;
  const time = formatDateTime(target.timeMs);
  if (snapshot.timestampMs > target.timeMs) return `No round precedes ${time}. Holding the first, ${shown}.`;
  return `Holding ${shown}, the newest at ${time}${snapshot.round >= latestRound ? " so far" : ""}.`;
}

/** The controls that open, hold and step through past rounds. */
export class RoundNavigation {
  #input = getElement("target", HTMLInputElement);
  #previousButton = getElement("previous-round", HTMLButtonElement);
  #nextButton = getElement("next-round", HTMLButtonElement);
  #holdButton = getElement("hold", HTMLButtonElement);
  /** @type {Snapshot | undefined} */
  #snapshot;
  #isHeld = false;
  #latestRound = 0;

  constructor() {
    getElement("navigation", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      const text = this.#input.value.trim();
      const target = parseTarget(text);
      if (text === "") holdRound("");
      else if ("timeMs" in target)
        updateSelection({ round: "", time: new Date(target.timeMs).toISOString().replace(".000", "") });
      else updateSelection({ round: "round" in target ? target.round : text, time: "" });
    });
    this.#previousButton.addEventListener("click", () => {
      if (this.#snapshot?.previousRound) holdRound(this.#snapshot.previousRound);
    });
    this.#nextButton.addEventListener("click", () => {
      if (this.#snapshot && this.#snapshot.round < this.#latestRound) holdRound(this.#snapshot.round + 1);
    });
    this.#holdButton.addEventListener("click", () => {
      this.#input.value = "";
      holdRound(this.#isHeld ? "" : (this.#snapshot?.round ?? ""));
    });
  }

  /** @param {Target | undefined} target @param {Snapshot | undefined} snapshot The shown round. @param {string} problem @param {number} latestRound */
  render(target, snapshot, problem, latestRound) {
    [this.#snapshot, this.#isHeld, this.#latestRound] = [snapshot, target !== undefined, latestRound];
    // A button with the disabled attribute would lose the keyboard focus while a round loads.
    this.#previousButton.ariaDisabled = String(!snapshot?.previousRound);
    this.#nextButton.ariaDisabled = String(snapshot === undefined || snapshot.round >= latestRound);
    setText("hold", this.#isHeld ? "Back to live" : "Hold", this.#isHeld ? "primary" : "");
    const hasFailed = target !== undefined && ("error" in target || problem !== "");
    setText("navigation-note", target ? describeTarget(target, snapshot, problem, latestRound) : "", hasFailed ? "bad" : "");
  }
}
