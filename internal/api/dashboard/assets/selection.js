// The URL fragment holds all that the user selected, so that every view is a link: #ETH-USD?round=20&sort=change

import { parseRound, parseTarget } from "./target.js";

/**
 * @typedef {"round" | "time" | "sort" | "change" | "history"} ParameterName
 * @typedef {ReturnType<typeof readSelection>} Selection
 */

const PAIR_PATTERN = /^[A-Z0-9]{1,20}-[A-Z0-9]{1,20}$/;

function readFragment() {
  const [pairText = "", query = ""] = location.hash.slice(1).split("?");
  return {
    // URLSearchParams decodes a malformed escape without an exception.
    pairText: new URLSearchParams(`pair=${pairText}`).get("pair") ?? "",
    parameters: new URLSearchParams(query),
  };
}

/** URLSearchParams decodes the plus sign of an offset as a space. @param {string} text */
const restoreOffsetSign = (text) => text.replace(/(:[\d.]+(?:\s*UTC)?)\s+(\d\d(?::?\d\d)?)$/i, "$1+$2");

/** @param {number} nowMs Completes a time without a date. */
export function readSelection(nowMs) {
  const { pairText, parameters } = readFragment();
  const roundText = parameters.get("round")?.trim();
  const targetText = roundText ?? restoreOffsetSign(parameters.get("time")?.trim() ?? "");
  const target = parseRound(roundText ?? "") ?? parseTarget(targetText, nowMs);
  return { pairText, parameters, target, invalidText: target ? "" : targetText, sortKey: parameters.get("sort") ?? "" };
}

/** @param {Partial<Record<"pair" | ParameterName, string | number>>} changes An empty string removes a parameter. */
export function updateSelection({ pair, ...changes }) {
  const { pairText, parameters } = readFragment();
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

/**
 * Returns the one pair of `pairs` that `text` names, or else `text` in canonical form.
 * @param {string} text
 * @param {string[]} pairs
 */
export function resolvePair(text, pairs) {
  const name = text
    .trim()
    .toUpperCase()
    .replace(/[\s/_:-]+/g, "-");
  const matches = name.includes("-") ? [] : pairs.filter((pair) => compactPair(pair) === name);
  return matches.length === 1 ? (matches[0] ?? name) : name;
}

/**
 * Returns the rank of `pair` in a search for the compact `query`, from 0 for the best match, or -1 if it does not match.
 * @param {string} pair
 * @param {string} query
 */
export function rankMatch(pair, query) {
  const [base = "", quote] = pair.split("-");
  const name = compactPair(pair);
  return [name === query, base === query, quote === query, base.startsWith(query), name.includes(query)].indexOf(true);
}

/** @param {string} pair */
export const isValidPair = (pair) => PAIR_PATTERN.test(pair);
