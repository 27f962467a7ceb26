import { createElement, getElement } from "./dom.js";

/** Lines of text, each of which may offer a related query. */
export class SearchHints {
  #container;
  #key = "";
  #onSearch;

  /**
   * @param {string} containerId
   * @param {(query: string) => void} onSearch
   */
  constructor(containerId, onSearch) {
    this.#container = getElement(containerId, HTMLElement);
    this.#onSearch = onSearch;
  }

  /** @param {{text: string, query?: string}[]} hints */
  render(hints) {
    const key = JSON.stringify(hints);
    if (key === this.#key) return;
    this.#key = key;
    const createLink = (/** @type {string} */ query) =>
      createElement(
        "button",
        { className: "link", title: query, onclick: () => this.#onSearch(query) },
        "Search ",
        createElement("code", { dir: "auto" }, query),
      );
    this.#container.replaceChildren(
      ...hints.map(({ text, query }) =>
        createElement("p", { className: "muted" }, text, " ", query && createLink(query)),
      ),
    );
  }
}
