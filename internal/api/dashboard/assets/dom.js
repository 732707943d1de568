/** @template {Element} T @param {string} id @param {new () => T} type @returns {T} */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or not a ${type.name}`);
  return element;
}

/** @param {Element} parent @param {string} tag */
export const appendElement = (parent, tag) => parent.appendChild(document.createElement(tag));

/** @param {Element} svg @param {string} tag @param {Record<string, string | number>} attributes @param {string} text */
export function appendShape(svg, tag, attributes, text = "") {
  const shape = svg.appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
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

/**
 * Shows why a panel's request failed, or nothing if `problem` is empty.
 * @param {string} id
 * @param {string} subject
 * @param {string} problem
 */
export function setFailureNote(id, subject, problem) {
  setText(id, problem && `${subject} did not load: ${problem}.`);
}
