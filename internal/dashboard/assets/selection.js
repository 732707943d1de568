// The URL fragment holds all that the user selected, so that every view is a link: #ETH-USD?round=20&sort=change

/**
 * @typedef {"round" | "time" | "sort" | "change" | "history"} ParameterName
 * @typedef {{round: number} | {timeMs: number} | {error: string}} Target A past round to hold.
 */

const MAX_ROUND = 2 ** 36;
const PAIR_PATTERN = /^[A-Z0-9]{1,20}-[A-Z0-9]{1,20}$/;
const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)(?:[T\s]+(\d\d:\d\d(?::\d\d(?:\.\d+)?)?))?\s*(?:UTC|Z|([+-]\d\d:\d\d))?$/i;

export function readSelection() {
  const [pairText = "", query = ""] = location.hash.slice(1).split("?");
  return {
    // URLSearchParams decodes a malformed escape without an exception.
    pairText: new URLSearchParams(`pair=${pairText}`).get("pair") ?? "",
    parameters: new URLSearchParams(query),
  };
}

/** @param {Partial<Record<"pair" | ParameterName, string | number>>} changes An empty string removes a parameter. */
export function updateSelection({ pair, ...changes }) {
  const { pairText, parameters } = readSelection();
  for (const [name, value] of Object.entries(changes)) {
    if (value === "") parameters.delete(name);
    else parameters.set(name, String(value));
  }
  const query = parameters.toString().replaceAll("%3A", ":");
  location.hash = encodeURIComponent(pair ?? pairText) + (query && `?${query}`);
}

/** @param {number | ""} round An empty string returns to the latest round. */
export function holdRound(round) {
  updateSelection({ round, time: "" });
}

/** Drops the separators, so that `eth usd`, `ETH/USD` and `ETHUSD` are equal. @param {string} text */
export const compactPair = (text) => text.toUpperCase().replace(/[\s/_:-]/g, "");

/** Returns the one pair of `pairs` that `text` names, or else `text` in canonical form. @param {string} text @param {string[]} pairs */
export function resolvePair(text, pairs) {
  const name = text
    .trim()
    .toUpperCase()
    .replace(/[\s/_:-]+/g, "-");
  if (name === "") return pairs[0] ?? "";
  const matches = name.includes("-") ? [] : pairs.filter((pair) => compactPair(pair) === name);
  return matches.length === 1 ? (matches[0] ?? name) : name;
}

/** @param {string} pair */
export const isValidPair = (pair) => PAIR_PATTERN.test(pair);

/** @param {string} text A round number, or an ISO 8601 time, which is in UTC unless it has an offset. @returns {Target} */
export function parseTarget(text) {
  const trimmedText = text.trim();
  const round = /^(\d+|\d{1,3}(,\d{3})+)$/.test(trimmedText) ? Number(trimmedText.replaceAll(",", "")) : 0;
  if (round >= 1 && round <= MAX_ROUND) return { round };
  const [, date, time = "00:00", offset = "Z"] = TIME_PATTERN.exec(trimmedText) ?? [];
  const timeMs = date === undefined ? NaN : Date.parse(`${date}T${time}${offset}`);
  // Date.parse turns February 30 into a day of March.
  if (timeMs >= 0 && new Date(date ?? 0).toISOString().slice(0, 10) === date) return { timeMs };
  return { error: `“${trimmedText}” is neither a round from 1 to 2^36 nor a time such as 2027-01-31 14:05:00.` };
}
