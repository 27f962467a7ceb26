import { fetchExplanation, getProblem } from "../model/client.js";
import { formatNumber } from "../model/format.js";
import { describeSourceTime, describeSourceTraffic } from "../model/profile.js";
import { buildSourceReports, isScanUnfinished, removeStaleHits, summarizeReports } from "../model/source-report.js";
import { createDefinition, createElement, createSourceLabel, getElement } from "./dom.js";
import { createProfileSection } from "./profile-view.js";

/**
 * @typedef {import("../model/screen.js").Screen} Screen
 * @typedef {import("../model/source-report.js").SourceReport} SourceReport
 */

const UNVERIFIED_NOTE =
  "The position in this source could not be verified. If the source changed during the search, a row may be missing or appear twice.";

/**
 * @param {string | undefined} filter
 * @param {string} fallback
 */
function createFilter(filter, fallback) {
  return filter ? createElement("code", {}, filter) : createElement("span", { className: "muted" }, fallback);
}

/**
 * @param {SourceReport} report
 * @param {boolean} isCounting
 * @param {Screen} screen
 * @param {Set<string>} unverifiedNames
 */
function createReport(
  { explanation, statusLabel, severity, detail, hits, countPeriod },
  isCounting,
  { isLast, profile },
  unverifiedNames,
) {
  const sourceProfile = profile?.sources.find(({ source }) => source === explanation.source);
  const missingHits = createElement("span", { className: "muted" }, isCounting ? "counting…" : "not counted yet");
  return createElement(
    "li",
    {},
    createElement(
      "p",
      { className: "report-heading" },
      createSourceLabel(explanation.source),
      createElement("span", { className: `badge ${severity}` }, statusLabel),
    ),
    detail && createElement("p", { className: "muted", dir: "auto" }, detail),
    explanation.searched &&
      createElement(
        "dl",
        { className: "fields" },
        createDefinition("Pushed to source", createFilter(explanation.pushed_filter, "nothing")),
        createDefinition("Filtered in engine", createFilter(explanation.engine_filter, "nothing")),
        createDefinition("Hits", hits || missingHits),
        countPeriod && createDefinition("Counted", countPeriod),
        unverifiedNames.has(explanation.source) && createDefinition("Unverified", UNVERIFIED_NOTE),
        // The last page has no next token, so its scan is not part of the explanation.
        !isLast && createDefinition("Rows scanned", formatNumber(explanation.rows_scanned)),
        sourceProfile && createDefinition("Time", describeSourceTime(sourceProfile)),
        sourceProfile && createDefinition("Traffic", describeSourceTraffic(sourceProfile)),
      ),
  );
}

/** The dialog that says how each source takes part in the current search. */
export class SourcePanel {
  #dialog = getElement("source-panel", HTMLDialogElement);
  #summary = getElement("source-panel-summary", HTMLElement);
  #content = getElement("source-reports", HTMLElement);
  #abortController = new AbortController();
  /** @type {Set<string>} */
  #unverifiedNames = new Set();
  #onProblem;
  #count;

  /**
   * @param {(problem: Api.Problem) => void} onProblem
   * @param {import("../model/search-count.js").SearchCount} count
   */
  constructor(onProblem, count) {
    this.#count = count;
    this.#onProblem = onProblem;
    this.#dialog.addEventListener("close", () => this.#abortController.abort());
  }

  close() {
    this.#dialog.close();
  }

  /**
   * Shows the plan at once, then the hit counts, which cost each source a request.
   * @param {Screen} screen
   * @param {Set<string>} unverifiedNames
   */
  async open(screen, unverifiedNames) {
    this.#unverifiedNames = new Set([...unverifiedNames, ...(this.#count.counts?.unverified_sources ?? [])]);
    this.#abortController = new AbortController();
    const { signal } = this.#abortController;
    const token = screen.lastPage?.next_page_token ?? screen.lastPage?.page_token;
    const request = token ? { page_token: token } : screen.initialRequest;
    this.#summary.textContent = "Loading…";
    this.#content.replaceChildren();
    this.#dialog.showModal();
    const plan = await fetchExplanation(request, signal).catch(getProblem);
    if (signal.aborted) return;
    if ("code" in plan) return this.#showProblem("details", plan);
    this.#render(buildSourceReports(plan, screen, this.#count), true, screen);
    const counted = await fetchExplanation({ ...request, count: true }, signal)
      .then(removeStaleHits)
      .catch(getProblem);
    if (signal.aborted) return;
    if ("code" in counted) return this.#showProblem("hit counts", counted);
    this.#count.compareWithHits(counted.sources);
    this.#render(buildSourceReports(counted, screen, this.#count), false, screen);
  }

  /**
   * @param {string} subject
   * @param {Api.Problem} problem
   */
  #showProblem(subject, problem) {
    this.#summary.textContent = `The ${subject} could not be loaded: ${problem.detail}`;
    this.#onProblem(problem);
  }

  /**
   * @param {SourceReport[]} reports
   * @param {boolean} isCounting
   * @param {Screen} screen
   */
  #render(reports, isCounting, screen) {
    this.#summary.textContent = summarizeReports(reports, isScanUnfinished(screen));
    this.#content.ariaBusy = String(isCounting);
    /** @param {SourceReport["group"]} title */
    const createGroup = (title) => {
      const items = reports
        .filter(({ group }) => group === title)
        .map((entry) => createReport(entry, isCounting, screen, this.#unverifiedNames));
      return items.length > 0
        ? [createElement("h3", {}, title), createElement("ul", { ariaLabel: title }, ...items)]
        : [];
    };
    this.#content.replaceChildren(
      ...createGroup("Failed"),
      createProfileSection(screen),
      ...createGroup("Left out"),
      ...createGroup("Searched"),
      ...createGroup("Not selected"),
    );
  }
}
