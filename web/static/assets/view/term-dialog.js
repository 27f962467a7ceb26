import { streamLines } from "../model/client.js";
import { formatCount, formatNames, formatNumber } from "../model/format.js";
import { quoteValue } from "../model/query-text.js";
import { readTextFile, ReviewFileError } from "../model/review-file.js";
import { splitTerms, TermReport } from "../model/term-report.js";
import { describeUnreadRows } from "../model/unread-rows.js";
import { createElement, getElement, ignoreDoubleClick, saveFile } from "./dom.js";

const MAX_SHOWN_CELL_COUNT = 2000;

/** @param {Api.Counts} counts */
function listRemarks({ skipped_sources = [], notices = [], unread_rows, too_many_custodians }) {
  const skippedNames = formatNames(skipped_sources.map(({ source }) => source));
  return [
    skippedNames && `Not searched, because the scope cannot match there: ${skippedNames}.`,
    describeUnreadRows(unread_rows),
    too_many_custodians && "The rows have too many custodians to be divided by them.",
    ...notices.map(
      ({ source, sources = [source], detail }) => `${source ? `${formatNames(sources)}: ` : ""}${detail}.`,
    ),
  ];
}

/** @param {Api.SearchRequest} request */
function formatSearch({ query, sources }) {
  return JSON.stringify([query, sources?.toSorted()]);
}

/** The dialog that counts a list of terms within the search of the form. */
export class TermDialog {
  #dialog = getElement("term-report", HTMLDialogElement);
  #terms = getElement("terms", HTMLTextAreaElement);
  #groupSelect = getElement("term-group", HTMLSelectElement);
  #fileInput = getElement("terms-file", HTMLInputElement);
  #report = new TermReport(streamLines, () => this.#render());
  /** @type {ReturnType<typeof splitTerms>} The lines of the report. */
  #lines = [];
  /** @type {{formText: string, scope: Api.SearchRequest} | undefined} What a click on a term has put into the form. */
  #termSearch;
  #options;

  /**
   * @param {object} options
   * @param {() => Api.SearchRequest} options.getScope
   * @param {(request: Api.SearchRequest) => void} options.onSearch
   */
  constructor(options) {
    this.#options = options;
    const report = this.#report;
    getElement("open-term-report", HTMLElement).onclick = () => {
      this.#render();
      this.#dialog.showModal();
    };
    getElement("term-form", HTMLElement).onsubmit = (event) => {
      event.preventDefault();
      this.#lines = splitTerms(this.#terms.value);
      void report.start({ ...this.#getScope(), terms: this.#lines.map(({ term }) => term) });
    };
    getElement("pause-terms", HTMLElement).onclick = ignoreDoubleClick(() =>
      report.canResume ? void report.resume() : report.pause(),
    );
    getElement("load-terms", HTMLElement).onclick = () => this.#fileInput.click();
    getElement("save-terms", HTMLElement).onclick = () =>
      saveFile(new Blob([report.formatCsv(this.#groupName)]), "term-report.csv");
    this.#fileInput.onchange = () => void this.#loadFile();
    this.#groupSelect.onchange = () => this.#render();
  }

  /** Returns the search of the form, or the scope of the report while the form holds the search for one of its terms. */
  #getScope() {
    const request = this.#options.getScope();
    if (this.#termSearch?.formText !== formatSearch(request)) this.#termSearch = undefined;
    return this.#termSearch?.scope ?? request;
  }

  get #groupName() {
    const name = this.#report.status === "done" ? this.#groupSelect.value : "";
    return /** @type {import("../model/term-report.js").GroupName} */ (name);
  }

  async #loadFile() {
    try {
      if (this.#fileInput.files?.[0]) this.#terms.value = await readTextFile(this.#fileInput.files[0]);
    } catch (error) {
      if (!(error instanceof ReviewFileError)) throw error;
      getElement("term-errors", HTMLElement).replaceChildren(createElement("p", {}, error.message));
    }
    this.#fileInput.value = "";
  }

  #render() {
    const { status, counts, canResume } = this.#report;
    const { query, sources } = this.#getScope();
    getElement("term-scope", HTMLElement).textContent = `${query}${sources ? ` in ${formatNames(sources)}` : ""}`;
    const pauseButton = getElement("pause-terms", HTMLElement);
    [pauseButton.hidden, pauseButton.textContent] = [
      status !== "running" && !canResume,
      canResume ? "Resume" : "Pause",
    ];
    for (const element of [this.#groupSelect, getElement("save-terms", HTMLElement)])
      element.hidden = status !== "done";
    const createLines = (/** @type {unknown[]} */ lines) =>
      lines.flatMap((line) => (line ? createElement("p", {}, String(line)) : []));
    getElement("term-errors", HTMLElement).replaceChildren(...createLines(this.#listErrors()));
    getElement("term-status", HTMLElement).textContent = this.#describeStatus();
    const cells = this.#report.listCells(this.#groupName);
    const limit = cells.length > MAX_SHOWN_CELL_COUNT && `The CSV has all ${formatNumber(cells.length)} lines.`;
    const remarks = counts && status === "done" ? [...listRemarks(counts), limit] : [];
    getElement("term-remarks", HTMLElement).replaceChildren(...createLines(remarks));
    this.#renderTable(cells.slice(0, MAX_SHOWN_CELL_COUNT));
  }

  #listErrors() {
    const { problem } = this.#report;
    return (
      problem?.invalid_terms?.map(
        ({ index, term, detail }) => `Line ${this.#lines[index].lineNumber}, ${term}: ${detail}`,
      ) ?? [problem?.detail]
    );
  }

  #describeStatus() {
    const { status, counts, request } = this.#report;
    if (!counts) return status === "running" ? "Counting…" : "";
    const total = `${formatCount(counts.count, "row")} with any term in ${request.query}`;
    return status === "done"
      ? `${total}.`
      : `At least ${total}; ${formatCount(counts.pending_sources.length, "source")} left.`;
  }

  /** @param {Api.TermCount[]} cells */
  #renderTable(cells) {
    const groupName = this.#groupName;
    const headings = [
      "Term",
      ...(groupName ? [{ source: "Source", custodian: "Custodian" }[groupName]] : []),
      "Rows",
      "Unique",
    ];
    const createRow = (/** @type {Api.TermCount} */ cell) => {
      const term = createElement(
        "button",
        { className: "link", dir: "auto", onclick: () => this.#search(cell) },
        cell.term,
      );
      const values = [
        term,
        ...(groupName ? [cell[groupName] || "(none)"] : []),
        formatNumber(cell.count) + (cell.withheld_count ? ` (${formatNumber(cell.withheld_count)} withheld)` : ""),
        formatNumber(cell.unique_count),
      ];
      return createElement("tr", {}, ...values.map((value) => createElement("td", {}, value)));
    };
    const table = getElement("term-table", HTMLElement);
    table.hidden = cells.length === 0;
    table.replaceChildren(
      createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text)))),
      createElement("tbody", {}, ...cells.map(createRow)),
    );
  }

  /** @param {Api.TermCount} cell */
  #search({ term, source, custodian }) {
    const { query = "*", sources } = this.#report.request;
    const owner = custodian ? ` custodian:${quoteValue(custodian)}` : " NOT custodian:*";
    const text = query === "*" && custodian === undefined ? term : `${query === "*" ? "" : `(${query}) `}(${term})`;
    this.#dialog.close();
    this.#options.onSearch({
      query: text + (custodian === undefined ? "" : owner),
      sources: source ? [source] : sources,
    });
    this.#termSearch = { formText: formatSearch(this.#options.getScope()), scope: { query, sources } };
  }
}
