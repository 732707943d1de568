/** @template {Element} T @param {string} id @param {new () => T} type @returns {T} */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or not a ${type.name}`);
  return element;
}

/** Leaves an unchanged text node alone, which preserves the user's selection. @param {Element} element @param {string} text */
export function updateText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} id @param {string} text @param {string} [className] */
export function setText(id, text, className) {
  const element = getElement(id, HTMLElement);
  updateText(element, text);
  if (className !== undefined) element.className = className;
}

/** @param {HTMLTableRowElement} row @param {number} index @param {string} text @param {string} className */
export function setCell(row, index, text, className = "") {
  const cell = row.cells[index] ?? row.insertCell();
  updateText(cell, text);
  cell.className = className;
  return cell;
}

/** @param {number} value */
export const formatInteger = (value) => value.toLocaleString("en-US");

/** Groups the integer digits without a conversion to a float. @param {string} text */
export const formatPrice = (text) => text.replace(/^\d+/, (integer) => integer.replace(/\B(?=(\d{3})+$)/g, ","));

/** @param {number} value @param {number} fractionDigits */
export function formatSigned(value, fractionDigits) {
  const magnitude = Math.abs(value).toFixed(fractionDigits);
  return Number(magnitude) === 0 ? magnitude : (value > 0 ? "+" : "−") + magnitude;
}

/** @param {number} timestampMs */
export const formatTime = (timestampMs) => new Date(timestampMs).toISOString().slice(11, 19);

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** @param {string} price @param {string} reference @returns {number} The difference in basis points. */
export const computeDeviationBps = (price, reference) => (Number(price) / Number(reference) - 1) * 10_000;
