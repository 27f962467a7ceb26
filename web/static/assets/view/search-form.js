import { listFields } from "../model/catalog.js";
import { listNameSuggestions, listSuggestions } from "../model/completion.js";
import { locateError, splitQuery, unwrapQuotedText } from "../model/query-text.js";
import { buildFormValues, buildRequest } from "../model/search-request.js";
import { DateRange } from "./date-range.js";
import { getElement } from "./dom.js";
import { QueryBox } from "./query-box.js";
import { SourcePicker } from "./source-picker.js";

/** The controls that define a search. */
export class SearchForm {
  /** True if the user has typed since the form was last filled or submitted. */
  isEdited = false;

  /** @type {Api.SourceInfo[]} */
  #sources = [];
  #queryBox = new QueryBox((text, caret, allowEmptyPrefix) => this.#listSuggestions(text, caret, allowEmptyPrefix));
  #orderSelect = getElement("order", HTMLSelectElement);
  /** @type {string | undefined} The text of the query that the rows on screen belong to. */
  #searchedText;
  #sourcePicker;
  #dateRange;
  #people;

  /**
   * @param {object} handlers
   * @param {() => void} handlers.onSubmit
   * @param {() => void} handlers.onFilterChange Called when the sources, the date range or the order change.
   * @param {import("../model/people.js").People} people
   */
  constructor({ onSubmit, onFilterChange }, people) {
    this.#people = people;
    this.#sourcePicker = new SourcePicker(onFilterChange);
    this.#dateRange = new DateRange(onFilterChange);
    this.#orderSelect.addEventListener("change", onFilterChange);
    const form = getElement("search-form", HTMLFormElement);
    form.addEventListener("input", () => {
      this.isEdited = true;
      this.#renderSearchedText();
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#queryBox.closeSuggestions();
      onSubmit();
    });
  }

  /** @param {Api.SourceInfo[]} sources */
  setSources(sources) {
    this.#sources = sources;
    this.#sourcePicker.setSources(sources);
  }

  focus() {
    this.#queryBox.focus();
  }

  /** @param {string} text */
  setText(text) {
    this.#queryBox.text = text;
  }

  getRequest() {
    return buildRequest({
      text: unwrapQuotedText(this.#queryBox.text),
      ...this.#dateRange.days,
      sources: this.#sourcePicker.selection,
      order: /** @type {Api.Order} */ (this.#orderSelect.value),
    });
  }

  /** @param {Api.SearchRequest} request */
  setRequest(request) {
    const values = buildFormValues(request);
    this.#queryBox.text = values.text;
    this.#queryBox.clearError();
    this.#dateRange.days = values;
    this.#sourcePicker.selection = values.sources;
    this.#orderSelect.value = values.order;
    this.isEdited = false;
    this.setSearchedQuery(request.query);
  }

  /** @param {string | undefined} query That of the rows on screen, once it is known. */
  setSearchedQuery(query) {
    this.#searchedText = query && splitQuery(query).text;
    this.#renderSearchedText();
  }

  #renderSearchedText() {
    const [searched, typed] = [this.#searchedText, this.#queryBox.text].map(
      (text) => text?.replace(/\s+/g, " ").trim() || "*",
    );
    const statement = getElement("searched-query", HTMLElement);
    [statement.hidden, statement.title] = [!this.#searchedText || searched === typed, searched];
    getElement("searched-text", HTMLElement).textContent = searched;
  }

  /**
   * @param {string} query The query that was refused.
   * @param {Api.Problem} problem
   */
  showError(query, { detail, position }) {
    this.setSearchedQuery(undefined);
    const range = position && !this.isEdited ? locateError(query, position, detail.includes('" in line ')) : undefined;
    // The position in the message counts the parenthesis that a date range adds. The mark replaces it.
    const message = range ? detail.replace(/ at position \d+$/, "") : detail;
    // The box holds pasted line breaks as tabs, so the server counts only one line.
    const cellNumber = [...query].slice(0, position).join("").split("\t").length;
    this.#queryBox.showError(message.replace(/" in line 1 /, `" in line or cell ${cellNumber} `), range);
  }

  refreshSuggestions() {
    this.#queryBox.refreshSuggestions();
  }

  /**
   * @param {string} text
   * @param {number} caret
   * @param {boolean} allowEmptyPrefix
   */
  #listSuggestions(text, caret, allowEmptyPrefix) {
    const sources = this.#listSelectedSources();
    const fields = listFields(sources);
    for (const name of this.#people.isAvailable ? ["person", "source"] : ["source"]) {
      if (!fields.some((field) => field.name === name))
        fields.push({ name, type: "name", sourceCount: sources.length });
    }
    const names = listNameSuggestions(text, caret, this.#people, sources);
    return [...names, ...listSuggestions(text, caret, fields, allowEmptyPrefix)];
  }

  #listSelectedSources() {
    return this.#sources.filter(({ name }) => this.#sourcePicker.selection?.includes(name) ?? true);
  }
}
