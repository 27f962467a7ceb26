import { formatCount } from "../model/format.js";
import { createElement, createSourceLabel, getElement } from "./dom.js";
import { renderHealthBadge, startHealthPolling } from "./source-health.js";

/** The list of sources to search. */
export class SourcePicker {
  #popover = getElement("source-picker", HTMLElement);
  #summary = getElement("source-summary", HTMLElement);
  #filter = getElement("source-filter", HTMLInputElement);
  #list = getElement("source-options", HTMLElement);
  #hiddenNote = getElement("hidden-sources", HTMLElement);
  #selectButton = getElement("select-sources", HTMLElement);
  #applyButton = getElement("apply-sources", HTMLButtonElement);
  #failingButton = getElement("failing-sources", HTMLElement);
  #pollHealth = startHealthPolling((healthList) => this.#renderHealth(healthList));
  /** @type {{name: string, checkbox: HTMLInputElement, label: HTMLElement, badge: HTMLElement}[]} */
  #options = [];
  /** @type {string[] | undefined} */
  #selection;
  /** @type {Set<string>} */
  #failingNames = new Set();
  /** True if the user has changed ticks, and has neither applied nor discarded them. */
  #isEdited = false;

  /** @param {() => void} onApply */
  constructor(onApply) {
    this.#filter.addEventListener("input", () => this.#applyFilter());
    this.#filter.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.isComposing) this.#selectFilteredOptions();
    });
    this.#list.addEventListener("change", () => this.#recordEdit());
    this.#selectButton.addEventListener("click", () => this.#selectVisibleOptions());
    getElement("clear-sources", HTMLElement).addEventListener("click", () => this.#clearOptions());
    window.addEventListener("keydown", ({ key }) => void (this.#isEdited &&= key !== "Escape"), { capture: true });
    this.#popover.addEventListener("beforetoggle", () => {
      // A click outside keeps the ticks. The search waits until the popover has closed.
      if (this.#isEdited && this.#adoptCheckedNames()) queueMicrotask(onApply);
      this.#resetOptions();
    });
    this.#popover.addEventListener("toggle", (event) => event.newState === "open" && this.#pollHealth());
    this.#popover.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#adoptCheckedNames();
      this.#popover.hidePopover();
      onApply();
    });
    this.#guardNextButton();
  }

  /** A click outside starts a new search. If that click also reached Next, it would skip the first page of that search. */
  #guardNextButton() {
    let wasEditedAtPress = false;
    window.addEventListener("pointerdown", () => (wasEditedAtPress = this.#isEdited), { capture: true });
    /** @param {MouseEvent} event Its detail is 0 for a key press. */
    const discardClick = (event) => wasEditedAtPress && event.detail > 0 && event.stopImmediatePropagation();
    getElement("next", HTMLElement).addEventListener("click", discardClick, { capture: true });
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
      const badge = createElement("span", { hidden: true });
      return {
        name,
        checkbox,
        badge,
        label: createElement("label", {}, checkbox, createSourceLabel(name), note, badge),
      };
    });
    this.#resetOptions();
    void this.#pollHealth();
  }

  /** @param {Api.SourceHealth[]} healthList */
  #renderHealth(healthList) {
    const healthByName = new Map(healthList.map((health) => [health.source, health]));
    for (const { name, badge } of this.#options) renderHealthBadge(badge, healthByName.get(name));
    this.#failingNames = new Set(healthList.filter(({ status }) => status === "failing").map(({ source }) => source));
    this.#failingButton.hidden = this.#failingNames.size === 0;
    this.#failingButton.textContent = `${formatCount(this.#failingNames.size, "source")} failing`;
  }

  #listCheckedNames() {
    return this.#options.filter(({ checkbox }) => checkbox.checked).map(({ name }) => name);
  }

  /** Makes the checked sources the selection, unless there is none, and reports whether that has changed it. */
  #adoptCheckedNames() {
    const [names, earlier] = [this.#listCheckedNames(), this.#selection];
    this.#isEdited = false;
    if (names.length > 0) this.selection = names.length === this.#options.length ? undefined : names;
    return String(earlier?.toSorted()) !== String(this.#selection?.toSorted());
  }

  #recordEdit() {
    this.#isEdited = true;
    this.#renderCounts();
  }

  /** Replaces the ticks by the options that the filter shows, unless the user has set some. */
  #selectFilteredOptions() {
    if (!this.#filter.value.trim() || (this.#isEdited && this.#listCheckedNames().length > 0)) return;
    for (const { checkbox, label } of this.#options) checkbox.checked = !label.hidden;
    this.#renderCounts();
  }

  /** Failing sources come first. The order is not updated while the list is open, so that no option moves under the pointer. */
  #resetOptions() {
    const getRank = (/** @type {{name: string}} */ { name }) => (this.#failingNames.has(name) ? 0 : 1);
    const sorted = this.#options.toSorted((left, right) => getRank(left) - getRank(right));
    this.#list.replaceChildren(...sorted.map(({ label }) => label));
    for (const { name, checkbox } of this.#options) checkbox.checked = this.#selection?.includes(name) ?? true;
    [this.#filter.value, this.#isEdited] = ["", false];
    this.#applyFilter();
  }

  #applyFilter() {
    const text = this.#filter.value.trim().toLowerCase();
    for (const { name, label } of this.#options) label.hidden = !name.toLowerCase().includes(text);
    this.#selectButton.textContent = text ? "Select these" : "Select all";
    this.#renderCounts();
  }

  /** Also clears the options that the filter hides. */
  #clearOptions() {
    for (const { checkbox } of this.#options) checkbox.checked = false;
    this.#recordEdit();
  }

  /** Adds the visible options to a partial selection, and narrows a full one to them. */
  #selectVisibleOptions() {
    const isPartial = this.#listCheckedNames().length < this.#options.length;
    for (const { checkbox, label } of this.#options)
      checkbox.checked = !label.hidden || (isPartial && checkbox.checked);
    this.#recordEdit();
  }

  #renderCounts() {
    const count = this.#listCheckedNames().length;
    const hiddenCount = this.#options.filter(({ checkbox, label }) => checkbox.checked && label.hidden).length;
    this.#hiddenNote.textContent =
      hiddenCount > 0 ? `The filter hides ${formatCount(hiddenCount, "selected source")}.` : "";
    // The API reads an empty list as every source.
    this.#applyButton.disabled = count === 0;
    this.#applyButton.textContent = `Use ${formatCount(count, "source")}`;
  }
}
