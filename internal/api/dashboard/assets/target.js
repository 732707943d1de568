/** @typedef {{round: number} | {timeMs: number}} Target A past round to hold. */

const MAX_ROUND = 2 ** 36;
/** A typed number from here on is a Unix time: in seconds, or from MIN_UNIX_MILLISECONDS on in milliseconds. */
const MIN_UNIX_SECONDS = 1e9;
const MIN_UNIX_MILLISECONDS = 1e11;
const MAX_TIME_MS = 2 ** 47;
/** The node's clock is known only as of the last status. */
const MAX_CLOCK_AGE_MS = 10_000;
const DAY_MS = 86_400_000;
const DATE = /(?<date>\d{4}-\d\d-\d\d)/.source;
const TIME_OF_DAY = /(?<hour>\d\d?)(?<rest>:\d\d(?::\d\d(?:\.\d+)?)?)/.source;
const ZONE = /\s*(?:UTC|GMT|Z)?\s*(?<offset>[+-]\d\d(?::?\d\d)?)?/.source;
const TIME_PATTERN = new RegExp(`^${DATE}?(?:(?:^|[T\\s]+)${TIME_OF_DAY})?${ZONE}$`, "i");

/** @param {number} timeMs */
const formatDate = (timeMs) => new Date(timeMs).toISOString().slice(0, 10);

/** @param {string} text @returns {number} NaN if `text` is no integer. */
const parseInteger = (text) => (/^(\d+|\d{1,3}(,\d{3})+)$/.test(text) ? Number(text.replaceAll(",", "")) : NaN);

/** @param {string} offset Such as +01, +0100 or -05:30. */
function parseOffsetMs(offset) {
  const digits = offset.slice(1).replace(":", "").padEnd(4, "0");
  return -Date.parse(`1970-01-01T00:00${offset.charAt(0)}${digits.slice(0, 2)}:${digits.slice(2)}`);
}

/** @param {string} text @param {number} nowMs @param {number} shownMs @returns {number} NaN if `text` is no time. */
function parseTime(text, nowMs, shownMs) {
  const number = parseInteger(text);
  if (number >= MIN_UNIX_SECONDS) return number >= MIN_UNIX_MILLISECONDS ? number : 1000 * number;

  const { date, hour, rest = ":00", offset = "+00" } = TIME_PATTERN.exec(text)?.groups ?? {};
  const offsetMs = parseOffsetMs(offset);
  if ((date ?? hour) === undefined || Number.isNaN(offsetMs)) return NaN;

  const day = date ?? formatDate(shownMs + offsetMs);
  const timeMs = Date.parse(`${day}T${(hour ?? "0").padStart(2, "0")}${rest}Z`) - offsetMs;
  // Date.parse turns February 30 into a day of March.
  if (Number.isNaN(timeMs) || formatDate(Date.parse(day)) !== day) return NaN;
  return date === undefined && timeMs > nowMs + MAX_CLOCK_AGE_MS ? timeMs - DAY_MS : timeMs;
}

/** @param {string} text @returns {Target | undefined} */
export function parseRound(text) {
  const round = parseInteger(text);
  return round >= 1 && round <= MAX_ROUND ? { round } : undefined;
}

/**
 * @param {string} text A round, a Unix time or an ISO 8601 time, which is in UTC unless it has an offset.
 * @param {number} nowMs The node's clock.
 * @param {number} shownMs A time without a date is on this day, or on the day before if it would be after `nowMs`.
 * @returns {Target | undefined}
 */
export function parseTarget(text, nowMs, shownMs = nowMs) {
  const timeMs = parseTime(text, nowMs, shownMs);
  return timeMs >= 0 && timeMs <= MAX_TIME_MS ? { timeMs } : parseRound(text);
}
