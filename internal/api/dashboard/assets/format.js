const MAX_LISTED_NAME_COUNT = 8;

/** @param {number} value */
export const formatInteger = (value) => value.toLocaleString("en-US");

/** Keeps every digit, and uses an exponent where the reader would have to count zeros. @param {string} text A decimal. */
export function formatPrice(text) {
  const value = Number(text);
  // A price has 8 significant digits, which the conversion to a float and back preserves.
  if (value > 0 && (value < 1e-4 || value >= 1e10)) return value.toExponential();
  return text.replace(/^\d+/, (integer) => integer.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** @param {number} value @param {number} fractionDigits */
export function formatSigned(value, fractionDigits) {
  const magnitude = Math.abs(value).toFixed(fractionDigits);
  return Number(magnitude) === 0 ? magnitude : (value > 0 ? "+" : "−") + magnitude;
}

/** @param {string} price @param {string} reference */
export const computeRatio = (price, reference) => Number(price) / Number(reference);

/** Formats the ratio of two prices as a percentage, or as a factor from tenfold on. @param {number} ratio */
export function formatChange(ratio) {
  if (ratio > 0.1 && ratio < 10) return `${formatSigned(100 * (ratio - 1), Math.abs(ratio - 1) < 0.1 ? 3 : 1)}%`;
  const factor = Math.max(ratio, 1 / ratio);
  return (ratio > 1 ? "×" : "÷") + (factor < 1000 ? factor.toFixed(0) : factor.toExponential(0));
}

/** Formats the ratio of two prices in basis points, or as `formatChange` does from 10% on. @param {number} ratio */
export const formatDeviation = (ratio, fractionDigits = 1) =>
  Math.abs(ratio - 1) < 0.1 ? `${formatSigned(10_000 * (ratio - 1), fractionDigits)} bps` : formatChange(ratio);

/** Keeps the milliseconds: without them, the time of a round would open the round before it. @param {number} timestampMs */
export const formatDateTime = (timestampMs) =>
  new Date(timestampMs)
    .toISOString()
    .replace("T", " ")
    .replace(/(\.000)?Z/, " UTC");

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86_400)} days`;
}

/** @param {string[]} names */
export function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  return names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${formatInteger(omittedCount)} more` : "");
}
