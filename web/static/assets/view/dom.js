/**
 * Creates an element. Strings among children become text nodes: the page never parses a string as HTML.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string | false | undefined)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/**
 * Returns the element of index.html with this id and type.
 * @template {HTMLElement} Type
 * @param {string} id
 * @param {new () => Type} type
 * @returns {Type}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`element #${id} is not an ${type.name}`);
  return element;
}

/**
 * Returns the text with a mark element around each of its ranges.
 * @param {import("../model/row-summary.js").MarkedText} markedText
 */
export function createMarkedText({ text, ranges }) {
  const fragment = document.createDocumentFragment();
  let index = 0;
  for (const [start, end] of ranges) {
    fragment.append(text.slice(index, start), createElement("mark", {}, text.slice(start, end)));
    index = end;
  }
  fragment.append(text.slice(index));
  return fragment;
}

/**
 * Returns a label whose colour depends only on the source's name.
 * @param {string} sourceName
 */
export function createSourceLabel(sourceName) {
  const label = createElement("span", { className: "source-label", title: sourceName }, sourceName);
  const hue = [...sourceName].reduce((hash, character) => (hash * 31 + character.charCodeAt(0) * 137) % 359, 0);
  label.style.setProperty("--hue", String(hue));
  return label;
}

/**
 * Marks one option of a listbox as selected, or none if index is -1. The focus stays on owner.
 * @param {HTMLElement} owner
 * @param {HTMLElement} listbox
 * @param {number} index
 */
export function selectOption(owner, listbox, index) {
  const options = [...listbox.children];
  for (const option of options) option.ariaSelected = String(option === options[index]);
  if (options[index]) owner.setAttribute("aria-activedescendant", options[index].id);
  else owner.removeAttribute("aria-activedescendant");
}

/**
 * Returns the term and description of one entry of a description list.
 * @param {string} term
 * @param {Node | string} description
 */
export function createDefinition(term, description) {
  return createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, description));
}

/** Discards the second click of a double click if the first one has moved another control under the pointer. */
export function discardDisplacedClicks() {
  /** @type {Element | null} */
  let firstControl = null;
  /** @param {MouseEvent} event */
  const checkTarget = (event) => {
    const control = event.target instanceof Element ? event.target.closest("a, button, label, [role=option]") : null;
    if (event.detail < 2) firstControl = control;
    if (control === firstControl) return;
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener("mousedown", checkTarget, { capture: true });
  document.addEventListener("click", checkTarget, { capture: true });
}

/**
 * Returns a click handler that ignores the second click of a double click, for a control whose first click changes
 * its meaning.
 * @param {() => void} handler
 * @returns {(event: MouseEvent) => void}
 */
export function ignoreDoubleClick(handler) {
  return (event) => {
    if (event.detail < 2) handler();
  };
}

/**
 * Hands content to the browser as a download. Its type is one that the browser never renders.
 * @param {Blob} content
 * @param {string} fileName
 */
export function saveFile(content, fileName) {
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
