import { replaceApiNames } from "../model/api-names.js";
import { getFailureLabel } from "../model/source-failures.js";
import { createElement, getElement, ignoreDoubleClick } from "./dom.js";
import { renderSourceProgress } from "./source-progress.js";

/**
 * @typedef {import("../model/notices.js").Notice} Notice
 * @typedef {import("../model/notices.js").Action} Action
 */

/** @param {Api.SourceFailure} failure */
function createFailure(failure) {
  return createElement(
    "li",
    {},
    createElement("strong", {}, failure.source),
    createElement("span", { className: "badge" }, getFailureLabel(failure)),
    createElement("span", { dir: "auto" }, replaceApiNames(failure.detail)),
  );
}

/** A list of notices with their actions. */
export class NoticeList {
  #container;
  /** @type {Map<string, HTMLElement>} */
  #elements = new Map();
  #onAction;

  /**
   * @param {string} containerId
   * @param {(action: Action) => void} onAction
   */
  constructor(containerId, onAction) {
    this.#container = getElement(containerId, HTMLElement);
    this.#onAction = onAction;
  }

  /**
   * A notice whose text or progress alone has changed keeps its element, so that a click on Stop is not lost to a progress update.
   * @param {Notice[]} notices
   */
  render(notices) {
    const focusedId = this.#container.querySelector(".notice:focus-within")?.id;
    const previous = this.#elements;
    this.#elements = new Map();
    for (const { text, progress = [], ...rest } of notices) {
      const key = JSON.stringify(rest);
      const element = previous.get(key) ?? this.#createNotice(rest);
      element.querySelector(".notice-text")?.replaceChildren(text);
      if (element.lastElementChild) renderSourceProgress(element.lastElementChild, progress);
      this.#elements.set(key, element);
    }
    for (const [key, element] of previous) if (!this.#elements.has(key)) element.remove();
    [...this.#elements.values()].forEach((element, index) => {
      const current = this.#container.children[index] ?? null;
      if (element !== current) this.#container.insertBefore(element, current);
      if (element.id === focusedId && !element.matches(":focus-within")) element.querySelector("button")?.focus();
    });
  }

  /** @param {Omit<Notice, "text">} notice */
  #createNotice({ id, severity, title, failures = [], actions }) {
    const buttons = actions.map((action) =>
      createElement(
        "button",
        { className: "button", onclick: ignoreDoubleClick(() => this.#onAction(action)) },
        action.label,
      ),
    );
    return createElement(
      "div",
      { id: `notice-${id}`, className: `notice ${severity}`, role: severity === "info" ? "group" : "alert" },
      createElement(
        "p",
        {},
        createElement("strong", {}, title),
        " ",
        createElement("span", { className: "notice-text" }),
      ),
      createElement("div", { className: "notice-actions" }, ...buttons),
      failures.length > 0 && createElement("ul", { tabIndex: 0, ariaLabel: "Sources" }, ...failures.map(createFailure)),
      createElement("div", { className: "notice-progress" }),
    );
  }
}
