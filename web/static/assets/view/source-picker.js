import { formatCount } from "../model/format.js";
import { createElement, createSourceLabel, getElement } from "./dom.js";

/** The list of sources to search. */
export class SourcePicker {
  #popover = getElement("source-picker", HTMLElement);
  #summary = getElement("source-summary", HTMLElement);
  #filter = getElement("source-filter", HTMLInputElement);
  #list = getElement("source-options", HTMLElement);
  #applyButton = getElement("apply-sources", HTMLButtonElement);
  /** @type {{name: string, checkbox: HTMLInputElement, label: HTMLElement}[]} */
  #options = [];
  /** @type {string[] | undefined} */
  #selection;

  /** @param {() => void} onApply */
  constructor(onApply) {
    this.#filter.addEventListener("input", () => this.#applyFilter());
    this.#list.addEventListener("change", () => this.#updateApplyButton());
    getElement("select-sources", HTMLElement).addEventListener("click", () => this.#checkVisibleOptions(true));
    getElement("clear-sources", HTMLElement).addEventListener("click", () => this.#checkVisibleOptions(false));
    this.#popover.addEventListener("beforetoggle", () => this.#resetOptions());
    this.#popover.addEventListener("submit", (event) => {
      event.preventDefault();
      const names = this.#listCheckedNames();
      this.selection = names.length === this.#options.length ? undefined : names;
      this.#popover.hidePopover();
      onApply();
    });
  }

  /** The names of the selected sources, or undefined for all. */
  get selection() {
    return this.#selection;
  }

  set selection(names) {
    this.#selection = names;
    if (!names) this.#summary.textContent = "All sources";
    else this.#summary.textContent = names.length === 1 ? names[0] : formatCount(names.length, "source");
    this.#summary.parentElement?.classList.toggle("active", names !== undefined);
  }

  /** @param {Api.SourceInfo[]} sources */
  setSources(sources) {
    this.#options = sources.map(({ name, type, sortable }) => {
      const checkbox = createElement("input", { type: "checkbox" });
      const note = createElement("span", { className: "muted" }, sortable ? type : `${type} · no time order`);
      return { name, checkbox, label: createElement("label", {}, checkbox, createSourceLabel(name), note) };
    });
    this.#list.replaceChildren(...this.#options.map(({ label }) => label));
    this.#resetOptions();
  }

  #listCheckedNames() {
    return this.#options.filter(({ checkbox }) => checkbox.checked).map(({ name }) => name);
  }

  #resetOptions() {
    for (const { name, checkbox } of this.#options) checkbox.checked = this.#selection?.includes(name) ?? true;
    this.#filter.value = "";
    this.#applyFilter();
    this.#updateApplyButton();
  }

  #applyFilter() {
    const text = this.#filter.value.trim().toLowerCase();
    for (const { name, label } of this.#options) label.hidden = !name.toLowerCase().includes(text);
  }

  /** @param {boolean} checked */
  #checkVisibleOptions(checked) {
    for (const { checkbox, label } of this.#options) if (!label.hidden) checkbox.checked = checked;
    this.#updateApplyButton();
  }

  #updateApplyButton() {
    const count = this.#listCheckedNames().length;
    // The API reads an empty list as every source.
    this.#applyButton.disabled = count === 0;
    this.#applyButton.textContent = `Use ${formatCount(count, "source")}`;
  }
}
