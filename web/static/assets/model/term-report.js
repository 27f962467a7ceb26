import { getProblem, ProblemError, reserveRetry, waitBeforeRetry } from "./client.js";
import { formatTextCell } from "./export/csv.js";

const MAX_ATTEMPT_COUNT = 5;
const TRANSIENT_CODES = new Set(["network_error", "overloaded", "token_too_new"]);
const SEARCH_COLUMNS = ["query", "sources_searched", "sources_not_searched", "counted_at"];

/** @typedef {"" | "source" | "custodian"} GroupName */

/**
 * Returns the lines of text that are not blank, with their numbers. It omits a repeat, beside which no row would be unique.
 * @param {string} text
 */
export function splitTerms(text) {
  const terms = new Set([""]);
  return text
    .split(/\r\n?|\n/)
    .map((line, index) => ({ term: line.trim(), lineNumber: index + 1 }))
    .filter(({ term }) => !terms.has(term) && terms.add(term));
}

/** A count of many terms within one search. */
export class TermReport {
  /** @type {"idle" | "running" | "paused" | "done"} */
  status = "idle";
  /** @type {Api.SearchRequest} */
  request = {};
  /** @type {Api.Counts | undefined} */
  counts;
  /** @type {Api.Problem | undefined} Why the report is paused, unless the user has paused it. */
  problem;

  #checkpoint = "";
  #endTime = "";
  #abortController = new AbortController();
  #streamLines;
  #onChange;

  /**
   * @param {typeof import("./client.js").streamLines} streamLines
   * @param {() => void} onChange
   */
  constructor(streamLines, onChange) {
    this.#streamLines = streamLines;
    this.#onChange = onChange;
  }

  get canResume() {
    return this.status === "paused" && this.#checkpoint !== "";
  }

  /** @param {Api.SearchRequest} request */
  start({ query, sources, terms }) {
    [this.request, this.counts, this.#checkpoint] = [{ query, sources, terms }, undefined, ""];
    return this.resume();
  }

  pause() {
    this.#abortController.abort();
    this.status = "paused";
    this.#onChange();
  }

  async resume() {
    this.#abortController.abort();
    const { signal } = (this.#abortController = new AbortController());
    [this.status, this.problem] = ["running", undefined];
    this.#onChange();
    for (let attemptCount = 1; ; attemptCount++) {
      const rowCount = this.counts?.rows_scanned;
      const problem = await this.#readStream(signal);
      if (signal.aborted || !problem) return;
      if (this.counts?.rows_scanned !== rowCount) attemptCount = 1;
      if (!TRANSIENT_CODES.has(problem.code) || attemptCount === MAX_ATTEMPT_COUNT || !reserveRetry(problem)) {
        this.problem = problem;
        return this.pause();
      }
      await waitBeforeRetry(problem, attemptCount, signal);
    }
  }

  /**
   * Returns why the stream has ended without the result.
   * @param {AbortSignal} signal
   * @returns {Promise<Api.Problem | undefined>}
   */
  async #readStream(signal) {
    /** @param {string} text */
    const readLine = (text) => {
      /** @type {Api.CountLine} */
      const line = JSON.parse(text);
      if ("error" in line) throw new ProblemError(line.error);
      if (signal.aborted) return;
      [this.counts, this.#checkpoint] = [line, line.page_token ?? ""];
      if (line.end) [this.status, this.#endTime] = ["done", new Date().toISOString().replace(/\.\d+/, "")];
      this.#onChange();
    };
    const request = this.#checkpoint ? { page_token: this.#checkpoint } : this.request;
    const problem = await this.#streamLines("/v1/count", request, signal, readLine).catch(getProblem);
    if (this.status === "done") return undefined;
    return problem ?? { code: "network_error", detail: "The response ended early." };
  }

  /** @param {GroupName} groupName */
  listCells(groupName) {
    return (groupName ? this.counts?.[`counts_by_term_and_${groupName}`] : this.counts?.counts_by_term) ?? [];
  }

  /**
   * @param {GroupName} groupName
   * @returns {("count" | "unique_count" | "withheld_count")[]}
   */
  listCountColumns(groupName) {
    const hasWithheldRows = this.listCells(groupName).some((cell) => cell.withheld_count);
    return hasWithheldRows ? ["count", "unique_count", "withheld_count"] : ["count", "unique_count"];
  }

  /** Returns the cells that say what was counted. */
  #describeSearch() {
    const { counts_by_source = {}, skipped_sources = [], unavailable_sources = [] } = this.counts ?? {};
    const omittedNames = new Set(
      [...skipped_sources, ...unavailable_sources].flatMap(({ source, sources }) => sources ?? source),
    );
    const searchedNames = Object.keys(counts_by_source).filter((name) => !omittedNames.has(name));
    return [
      this.request.query ?? "",
      searchedNames.sort().join(", "),
      [...omittedNames].sort().join(", "),
      this.#endTime,
    ];
  }

  /**
   * Returns what `fedsearch count --csv` prints.
   * @param {GroupName} groupName
   */
  formatCsv(groupName) {
    const groupNames = groupName ? [groupName] : [];
    const columns = this.listCountColumns(groupName);
    const cells = this.listCells(groupName);
    const description = this.#describeSearch();
    const rows = (cells.length > 0 ? cells : [{ term: "", count: 0, unique_count: 0 }]).map((cell, index) => [
      ...[cell.term, ...groupNames.map((name) => cell[name] ?? "")].map(formatTextCell),
      ...columns.map((name) => cell[name] ?? 0),
      ...description.map((text) => (index === 0 ? formatTextCell(text) : "")),
    ]);
    return [["term", ...groupNames, ...columns, ...SEARCH_COLUMNS], ...rows].map((row) => `${row}\r\n`).join("");
  }
}
