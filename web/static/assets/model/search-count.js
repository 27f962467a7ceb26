import { getProblem, ProblemError, reserveRetry, waitBeforeRetry } from "./client.js";
import { computeRowSurplus, contradictsMonthCounts } from "./count-comparison.js";
import { formatCount, formatNames, formatNumber, formatTime } from "./format.js";
import { isOutage, listSourceNames } from "./source-failures.js";

/** A count that nobody asked for pauses after this long, because it may have to read every row of every source. */
export const AUTOMATIC_COUNT_MILLISECONDS = 20_000;
const MAX_ATTEMPT_COUNT = 3;
const TRANSIENT_CODES = new Set(["network_error", "overloaded", "token_too_new"]);

/** @typedef {import("./screen.js").Screen} Screen */

/** The count of the current search. It outlasts a change of the page, and ends with reset. */
export class SearchCount {
  /** @type {"idle" | "running" | "paused" | "failed" | "done"} idle: no page of the search has arrived. */
  status = "idle";
  /** @type {Api.Counts | undefined} The last progress, or the result. */
  counts;
  /** @type {Api.Problem | undefined} Set while status is "failed". */
  problem;
  /** False while the search of the current screen is unknown. */
  isCurrent = false;
  /** True if a page or a source's own count contradicts the result, and was read after the count had started. */
  isOutdated = false;
  /** @type {Api.SourceFailure[]} The sources that the count failed on, and that no later screen has heard from. */
  failures = [];
  /** The number of rows that the screens shown so far prove. */
  #seenCount = 0;
  /** @type {Screen | undefined} */
  #screen;
  /** @type {Api.SearchRequest | undefined} The search of #screen. */
  #request;
  /** The row numbers on screen when the count started. The count is newer than they are, so they cannot outdate it. */
  #extentAtStart = "";
  /** @type {Api.PageInfo | undefined} The last page that was received before the count ended. */
  #pageAtEnd;
  /** @type {string[]} The sources that the walk has dropped, and that are therefore not counted. */
  #droppedNames = [];
  /** Identifies the rows that are counted. */
  #key = "";
  /** A token of the search, with which a count starts. */
  #searchToken = "";
  /** The last checkpoint, or before that #searchToken. */
  #token = "";
  /** When the count started and ended, in RFC 3339. */
  #startTime = "";
  #endTime = "";
  /** True until the count has run. */
  #mayStartAutomatically = true;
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

  /**
   * Follows the current screen. The count of a new query starts once its first page has arrived, so that it never delays
   * that page.
   * @param {Screen | undefined} screen
   * @param {Api.SearchRequest | undefined} request The search of screen, once that is known.
   */
  update(screen, request) {
    const search = screen?.isSearch && request ? JSON.stringify([request.query, request.sources]) : "";
    // The server has yet to say which search a token belongs to. It is often the same, as after the browser's Back.
    this.isCurrent = Boolean(search);
    [this.#screen, this.#request] = [screen, request];
    if (screen?.isSearch && !request) return;
    if (!search || !this.#key.startsWith(search)) this.reset();
    if (!search || !screen?.lastPage) return;
    this.#droppedNames = listSourceNames(screen.lastPage.unavailable_sources.filter((failure) => !isOutage(failure)));
    const key = search + JSON.stringify(this.#droppedNames);
    if (key !== this.#key) {
      this.reset();
      this.#key = key;
      this.#token = this.#searchToken = screen.lastPage.page_token;
      this.status = "paused";
    }
    if (needsTotal(screen) && this.#mayStartAutomatically) void this.#run(AUTOMATIC_COUNT_MILLISECONDS);
    this.#seenCount = Math.max(this.#seenCount, countSeenRows(screen));
    this.#compareWithScreen();
  }

  /** By how many rows the row numbers of the current screen exceed the result. It is 0 without a result. */
  get rowSurplus() {
    const hasResult = this.status === "done" && this.isCurrent;
    return hasResult && this.#screen && this.counts
      ? computeRowSurplus(this.#screen, this.counts, this.#request?.order)
      : 0;
  }

  /** Returns when the sources were counted. A count that was paused has numbers from both ends of the period. */
  formatPeriod() {
    const [start, end] = [this.#startTime, this.#endTime || new Date().toISOString()].map((time) => formatTime(time));
    return `${start === end ? start : `${start} to ${end}`} UTC`;
  }

  /**
   * Compares the result with the hit counts that sources have just given.
   * @param {Api.SourceExplanation[]} explanations
   */
  compareWithHits(explanations) {
    if (this.status !== "done") return;
    this.isOutdated ||= explanations.some(
      ({ source, hits }) => hits?.exact && hits.count !== (this.counts?.counts_by_source[source] ?? hits.count),
    );
    this.#onChange();
  }

  /**
   * Reports whether the count so far covers exactly sourceNames.
   * @param {string[]} sourceNames
   */
  coversSources(sourceNames) {
    return String(Object.keys(this.counts?.counts_by_source ?? {}).sort()) === String(sourceNames.toSorted());
  }

  /** Pauses a running count, continues a paused one to its end, and repeats any other. Resolves when the count stops. */
  async toggle() {
    if (this.status === "done" || this.status === "failed") {
      this.#token = this.#searchToken;
      this.counts = undefined;
    }
    if (this.status === "running") this.pause();
    else if (this.status !== "idle") await this.#run(Infinity);
  }

  /** Returns the total, a remark on it, and the label of the button that calls toggle. Each may be "". */
  describe() {
    const { status, counts, problem } = this;
    if (status === "idle" || !this.isCurrent) return { total: "", remark: "", action: "" };
    if (status === "done" && counts) {
      return {
        total: this.#formatTotal(counts),
        remark: describeResult(counts, this.formatPeriod()),
        action: "Recount",
      };
    }
    const lowerBound = Math.max(counts?.count ?? 0, this.#seenCount);
    const total = lowerBound > 0 ? `At least ${formatCount(lowerBound, "row")}` : "No row counted yet";
    if (problem) return { total, remark: describeFailure(problem), action: "Count again" };
    return {
      total,
      remark: counts ? describeProgress(counts) : "",
      action: status === "running" ? "Pause the count" : "Count all rows",
    };
  }

  /** Discards the count, so that the next update starts a new one. */
  reset() {
    this.#abortController.abort();
    this.#key = "";
    this.status = "idle";
    this.counts = undefined;
    this.problem = undefined;
    this.failures = [];
    this.#seenCount = 0;
    this.#mayStartAutomatically = true;
  }

  pause() {
    if (this.status !== "running") return;
    this.#abortController.abort();
    this.status = "paused";
    this.#onChange();
  }

  #finish() {
    this.status = "done";
    this.#endTime = new Date().toISOString();
    this.#compareWithScreen();
  }

  /** @param {Api.Counts} counts */
  #formatTotal({ count }) {
    const scope = this.#droppedNames.length > 0 ? ` without ${formatNames(this.#droppedNames)}` : "";
    return formatCount(count, "row") + (this.isOutdated ? `${scope} when counted` : scope || " in total");
  }

  #compareWithScreen() {
    const screen = this.#screen;
    if (!screen) return;
    if (screen.lastPage !== this.#pageAtEnd)
      this.failures = this.failures.filter(({ source }) => !screen.hasAnswered(source));
    if (formatExtent(screen) === this.#extentAtStart) return;
    // Row numbers include the rows that a source delivered before it was dropped.
    this.isOutdated ||= this.#droppedNames.length > 0 ? this.rowSurplus < 0 : this.rowSurplus !== 0;
    if (this.status === "done" && this.counts)
      this.isOutdated ||= contradictsMonthCounts(screen, this.counts, this.#request?.order);
  }

  /** @param {number} maxMilliseconds */
  async #run(maxMilliseconds) {
    const { signal } = (this.#abortController = new AbortController());
    const timer = Number.isFinite(maxMilliseconds) && setTimeout(() => signal.aborted || this.pause(), maxMilliseconds);
    this.#mayStartAutomatically = false;
    if (!this.counts) [this.#startTime, this.#extentAtStart] = [new Date().toISOString(), formatExtent(this.#screen)];
    [this.#endTime, this.isOutdated, this.failures] = ["", false, []];
    this.status = "running";
    this.problem = undefined;
    this.#onChange();
    for (let attemptCount = 1; this.status === "running" && !signal.aborted; attemptCount++) {
      const problem = await this.#readStream(signal);
      if (signal.aborted || !problem) break;
      if (TRANSIENT_CODES.has(problem.code) && attemptCount < MAX_ATTEMPT_COUNT && reserveRetry(problem))
        await waitBeforeRetry(problem, attemptCount, signal);
      else [this.status, this.problem, this.failures] = ["failed", problem, problem.sources ?? []];
    }
    if (timer) clearTimeout(timer);
    this.#pageAtEnd = this.#screen?.lastPage;
    this.#onChange();
  }

  /**
   * Continues from the checkpoint, and returns why the stream ended without the result.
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
      [this.counts, this.#token] = [line, line.page_token ?? ""];
      if (line.end) this.#finish();
      this.#onChange();
    };
    const request = { page_token: this.#token, allow_incomplete: true };
    const problem = await this.#streamLines("/v1/count", request, signal, readLine).catch(getProblem);
    return this.status === "done"
      ? undefined
      : (problem ?? { code: "network_error", detail: "The response ended early." });
  }
}

/** @param {Screen | undefined} screen */
function formatExtent(screen) {
  return screen
    ? JSON.stringify([screen.lastPage?.start_time, screen.rowOffset, screen.rows.length, screen.isLast])
    : "";
}

/**
 * @param {Api.Counts} counts
 * @param {string} period
 */
function describeResult(counts, period) {
  const { count_without_time: undatedCount, complete, unavailable_sources = [], unverified_sources = [] } = counts;
  const withheldNames = Object.keys(counts.withheld_counts_by_source ?? {});
  const remarks = [
    `Counted ${period}`,
    undatedCount > 0 && `${formatNumber(undatedCount)} without a time`,
    !complete && (unavailable_sources.length > 0 || withheldNames.length === 0) && "Some sources are left out",
    withheldNames.length > 0 && `Incomplete, because ${formatNames(withheldNames)} withheld content`,
    unverified_sources.length > 0 && `${formatCount(unverified_sources.length, "source")} unverified`,
  ];
  return remarks.filter(Boolean).join(". ");
}

/** @param {Api.Counts} counts */
function describeProgress({ counts_by_source, pending_sources }) {
  const sourceCount = Object.keys(counts_by_source).length;
  return `${formatNumber(sourceCount - pending_sources.length)} of ${formatCount(sourceCount, "source")} counted`;
}

/** @param {Api.Problem} problem */
function describeFailure({ sources, detail }) {
  return sources?.length
    ? `${formatNames(listSourceNames(sources))} could not be counted.`
    : `The count stopped: ${detail}`;
}

/**
 * Returns the number of matches that screen proves. After a drop or a restart its offset includes rows that a count does not.
 * @param {Screen} screen
 */
function countSeenRows({ rows, rowOffset, lastPage, noPreviousReason }) {
  const isOffsetValid = lastPage?.complete && noPreviousReason !== "incomplete" && !rows.some((row) => row.may_repeat);
  return Math.max(rows.length, isOffsetValid ? Math.max(rowOffset + rows.length, -rowOffset) : 0);
}

/**
 * A bookmark is opened far more often than its total is needed. So its count waits for the user, or for the last screen,
 * where it reveals the rows that have arrived behind the position.
 * @param {Screen} screen
 */
function needsTotal({ initialRequest, isLast }) {
  return Boolean(initialRequest.query) || isLast;
}
