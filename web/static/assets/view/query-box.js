import { createElement, createMarkedText, getElement, selectOption } from "./dom.js";

/** @typedef {import("../model/completion.js").Suggestion} Suggestion */

/** The query input: a combobox that completes the names of fields, people and sources, and the error under it. */
export class QueryBox {
  #input = getElement("query", HTMLInputElement);
  #listbox = getElement("suggestions", HTMLElement);
  #error = getElement("query-error", HTMLElement);
  /** @type {Suggestion[]} */
  #suggestions = [];
  #activeIndex = -1;
  /** @type {string | undefined} The text up to the end of the last paste, if the input has removed a line break there. */
  #textBeforeLineBreak;
  /** True from an input until the suggestions are closed, also while there is none. */
  #isSuggesting = false;
  #listSuggestions;

  /** @param {(text: string, caret: number, allowEmptyPrefix: boolean) => Suggestion[]} listSuggestions */
  constructor(listSuggestions) {
    this.#listSuggestions = listSuggestions;
    this.#input.addEventListener("beforeinput", (event) => this.#preserveLineBreaks(event));
    this.#input.addEventListener("input", () => this.#suggest(false));
    this.#input.addEventListener("keydown", (event) => this.#handleKey(event));
    for (const type of ["blur", "click"]) this.#input.addEventListener(type, () => this.closeSuggestions());
    // A click on a suggestion must not take the focus from the input.
    this.#listbox.addEventListener("mousedown", (event) => event.preventDefault());
  }

  get text() {
    return this.#input.value;
  }

  set text(text) {
    // The input would remove line breaks, and so join the words around them.
    this.#input.value = text.replace(/[\r\n]/g, " ");
  }

  focus() {
    this.#input.focus();
    this.#input.select();
  }

  closeSuggestions() {
    this.#isSuggesting = false;
    this.#showSuggestions([]);
  }

  /** Shows the names that have been loaded since the last input. */
  refreshSuggestions() {
    if (this.#isSuggesting && this.#suggestions.length === 0) this.#suggest(false);
  }

  /**
   * Shows message, and marks range in a copy of the text and selects it in the input.
   * @param {string} message
   * @param {{start: number, end: number} | undefined} range
   */
  showError(message, range) {
    const excerpt = range && createMarkedText({ text: this.text, ranges: [[range.start, range.end]] });
    this.#error.replaceChildren(createElement("p", {}, message), excerpt ? createElement("code", {}, excerpt) : "");
    this.#input.ariaInvalid = "true";
    this.#input.focus();
    if (range) this.#input.setSelectionRange(range.start, range.end);
  }

  clearError() {
    this.#error.replaceChildren();
    this.#input.ariaInvalid = null;
  }

  /**
   * Inserts pasted line breaks as tabs, which mean the same in a query. The input would turn them into spaces, and so
   * join a list of addresses by AND. The line break that ends a single line is inserted only if another paste follows it.
   * @param {InputEvent} event
   */
  #preserveLineBreaks(event) {
    const precedingText = this.text.slice(0, this.#input.selectionStart ?? undefined);
    const isNextLine = event.inputType === "insertFromPaste" && precedingText === this.#textBeforeLineBreak;
    const text = (isNextLine ? "\n" : "") + (event.data ?? event.dataTransfer?.getData("text/plain") ?? "");
    const trimmedText = text.replace(/[\r\n]+$/, "");
    this.#textBeforeLineBreak = trimmedText === text ? undefined : precedingText + trimmedText;
    if (!/[\r\n]/.test(text.trimEnd())) return;
    event.preventDefault();
    // Unlike setRangeText, this command can be undone.
    document.execCommand("insertText", false, text.replace(/\r\n?|\n/g, "\t"));
  }

  /** @param {boolean} allowEmptyPrefix */
  #suggest(allowEmptyPrefix) {
    const caret = this.#input.selectionStart ?? this.text.length;
    this.#isSuggesting = true;
    this.#showSuggestions(this.#listSuggestions(this.text, caret, allowEmptyPrefix));
  }

  /** @param {Suggestion[]} suggestions */
  #showSuggestions(suggestions) {
    this.#suggestions = suggestions;
    this.#listbox.replaceChildren(...suggestions.map((suggestion, index) => this.#createOption(suggestion, index)));
    this.#listbox.hidden = suggestions.length === 0;
    this.#input.ariaExpanded = String(suggestions.length > 0);
    this.#activate(-1);
  }

  /**
   * @param {Suggestion} suggestion
   * @param {number} index
   */
  #createOption(suggestion, index) {
    return createElement(
      "li",
      { id: `suggestion-${index}`, role: "option", onclick: () => this.#accept(suggestion) },
      createElement("code", {}, suggestion.label),
      createElement("span", { className: "muted" }, suggestion.description),
    );
  }

  /** @param {number} index */
  #activate(index) {
    this.#activeIndex = index;
    selectOption(this.#input, this.#listbox, index);
  }

  /** @param {Suggestion} suggestion */
  #accept({ text, caret }) {
    this.text = text;
    this.#input.setSelectionRange(caret, caret);
    this.#input.dispatchEvent(new Event("input", { bubbles: true }));
    this.closeSuggestions();
    if (text[caret - 1] === ":") this.#suggest(false);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.isComposing) return;
    const count = this.#suggestions.length;
    const active = this.#suggestions[this.#activeIndex];
    if (["ArrowLeft", "ArrowRight", "Home", "End"].includes(event.key)) return this.closeSuggestions();

    if (event.key === "ArrowDown" && count === 0) this.#suggest(true);
    else if (event.key === "ArrowDown") this.#activate((this.#activeIndex + 1) % count);
    else if (event.key === "ArrowUp" && count > 0) this.#activate((active ? this.#activeIndex : count) - 1);
    else if (event.key === "Escape" && count > 0) this.closeSuggestions();
    else if (event.key === "Escape") this.#input.blur();
    else if ((event.key === "Enter" || event.key === "Tab") && active) this.#accept(active);
    else return;
    event.preventDefault();
  }
}
