import { getProblem, ProblemError } from "../client.js";
import { sendRestated } from "../restated-query.js";
import { isPermanentFailure, listSourceNames } from "../source-failures.js";
import { getOwnerId } from "../storage-owner.js";
import { CheckLog } from "./check-log.js";
import { Pass } from "./pass.js";
import { finishGroup, hasOutage, isLastingRefusal, listFieldSources, listFinishedProbes } from "./second-walk.js";

const PAGE_SIZE = 1000;
/** The check holds the content of the rows that it has found, so it pauses until the user has seen some of them. */
export const MAX_FOUND_ROW_COUNT = 1000;

/**
 * @typedef {Pick<typeof import("../client.js"), "fetchPage" | "fetchExplanation" | "fetchSources" | "fetchSession">} CheckClient
 *
 * @typedef {object} CheckPosition Everything but the rows that a check needs to continue. It holds no query.
 * @property {string} startTime
 * @property {number} rowCount The rows that were read.
 * @property {string[]} selectedNames
 * @property {string[]} unreadNames The selected sources that a walk does not read to their end.
 * @property {string[]} secondWalkNames The sources that still need a second walk.
 * @property {number} [groupSize] How many of them the present walk reads, if a token has no space for all.
 * @property {Map<string, number>} [missingCounts] By source, the rows of the first walk less those of the second.
 * @property {string[]} [shortNames] The sources whose second walk has ended early, as at a result cap.
 * @property {string[]} [probedNames] The other sources that can have a result cap.
 * @property {boolean} [isReversed] True once the second walk reads both kinds newest first.
 * @property {string[]} [finishedProbes] Those of probedNames of which that walk needs no further row.
 * @property {"first" | "second" | "end"} walk
 * @property {string} [token] Continues that walk.
 */

/**
 * Reads a search again, and finds the rows that its review has not shown and those that have gone.
 *
 * The first walk is an interleave. A second one, oldest first and without ranges of times, covers the sources for which
 * that is no second access path: those whose order is only declared, and after an interleave the unverified ones.
 */
export class Check {
  /** @type {"paused" | "running" | "full" | "failed" | "done"} full: it holds MAX_FOUND_ROW_COUNT rows. */
  status = "paused";
  /** @type {Api.Problem | undefined} Set while status is "failed". */
  problem;
  /** @type {import("./pass.js").PassResult | undefined} Set once status is "done". */
  result;
  /** @type {CheckPosition | undefined} */
  position;
  /** True if an earlier page load has run the check to its end, but the user had not read all of its rows. */
  hasUnreadList = false;
  /** @type {Pass | undefined} */
  #pass;
  /** @type {Api.SourceInfo[]} */
  #sources = [];
  /** @type {Pick<Api.SearchRequest, "drop_sources" | "restart_sources">} What the next request changes in the token. */
  #changes = {};
  #abortController = new AbortController();
  #review;
  #ledger;
  #request;
  #log;
  #client;
  #onChange;

  /**
   * @param {object} options
   * @param {import("./review.js").Review} options.review
   * @param {Api.SearchRequest} options.request
   * @param {boolean} options.isResumable True if a later page load may continue the check.
   * @param {CheckClient} options.client
   * @param {() => void} options.onChange
   */
  constructor({ review, request, isResumable, client, onChange }) {
    this.#review = review;
    this.#request = request;
    this.#client = client;
    this.#onChange = onChange;
    this.#ledger = review.ledger;
    this.#log = new CheckLog(review, request, isResumable);
  }

  /** Returns the rows that were found, and that the review has still not shown. */
  listFoundRows() {
    if (!this.#pass) return [];
    return (this.#pass.foundRows = this.#pass.foundRows.filter((found) => !this.#review.ledger.hasRow(found)));
  }

  /** Adopts the check that an earlier page load has left unfinished, and reports whether there is one. */
  async restore() {
    const { signal } = this.#abortController;
    const stored = await this.#log.loadCheck();
    if (!stored || signal.aborted) return false;
    [this.#pass, this.position] = [new Pass(this.#review), stored.position];
    this.hasUnreadList = stored.hasEnded;
    stored.restorePass(this.#pass);
    return true;
  }

  pause() {
    this.#abortController.abort();
    if (this.status !== "running") return;
    this.status = "paused";
    this.#onChange();
  }

  /** Ends the check, so that no later page load offers to continue it. */
  discard() {
    this.pause();
    this.#log.clear();
  }

  /**
   * Continues until the check is done, is full or fails.
   * @param {Pick<Api.SearchRequest, "drop_sources" | "restart_sources">} changes
   */
  async run(changes = {}) {
    if (this.status === "running" || this.status === "done") return;
    const { signal } = (this.#abortController = new AbortController());
    const failures = this.problem?.sources ?? [];
    [this.status, this.problem, this.#changes] = ["running", undefined, changes];
    this.hasUnreadList = false;
    this.#onChange();
    const outcome = await this.#readSearch(signal, failures).catch(getProblem);
    if (signal.aborted) return;
    if (typeof outcome === "string") this.status = outcome;
    else [this.status, this.problem] = ["failed", outcome];
    this.#onChange();
  }

  /**
   * @param {AbortSignal} signal
   * @param {Api.SourceFailure[]} failures Those that ended the last run.
   * @returns {Promise<"paused" | "full" | "done">}
   */
  async #readSearch(signal, failures) {
    await this.#loadContext();
    const position = this.position ?? (await this.#buildFirstPosition(signal));
    if (signal.aborted) return "paused";
    const pass = (this.#pass ??= this.#startPass());
    for (const { source, code } of failures)
      if (code === "source_reconfigured") this.#review.ledger.markRescoped(source);
    for (this.position = position; this.position.walk !== "end"; this.#onChange()) {
      if (this.listFoundRows().length >= MAX_FOUND_ROW_COUNT) return "full";
      await this.#readPage(pass, this.position, signal);
      if (signal.aborted) return "paused";
    }
    await this.#review.synchronize();
    if (signal.aborted) return "paused";
    this.result = pass.finish(this.position.selectedNames, this.position.unreadNames);
    if (this.listFoundRows().length === 0) this.#log.clear();
    return "done";
  }

  /**
   * Adds found rows to the ledger. Until it has all of them, a later page load can list the others again.
   * @param {import("./pass.js").FoundRow[]} foundRows
   */
  recordRows(foundRows) {
    this.#review.recordRows(foundRows, 0);
    if (this.status === "done" && this.listFoundRows().length === 0) this.#log.clear();
  }

  /** The user, the sources and the ledger may all have changed, since the page was loaded or since the last run. */
  async #loadContext() {
    const review = this.#review;
    const [session, sources] = await Promise.all([this.#client.fetchSession(), this.#client.fetchSources()]);
    if (getOwnerId(session) !== review.userId) {
      throw new ProblemError({ code: "invalid_request", detail: "Another user has signed in. Reload the page." });
    }
    review.setSources((this.#sources = sources));
    await review.synchronize();
    if (review.ledger !== this.#ledger)
      [this.#ledger, this.#pass, this.position] = [review.ledger, undefined, undefined];
  }

  #startPass() {
    this.#log.start();
    return new Pass(this.#review);
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<CheckPosition>}
   */
  async #buildFirstPosition(signal) {
    const readableNames = this.#sources.map(({ name }) => name);
    const selectedNames = this.#request.sources ?? readableNames;
    const sources = selectedNames.filter((name) => readableNames.includes(name));
    // The API reads an empty list of sources as all of them.
    const fetchExplanation = (/** @type {string | undefined} */ query) =>
      this.#client.fetchExplanation({ query, sources }, signal);
    const explanation = sources.length > 0 ? await sendRestated(this.#request.query, fetchExplanation) : undefined;
    const statuses = new Map(explanation?.sources.map((entry) => [entry.source, entry.searched || entry.status]));
    const searchedNames = selectedNames.filter((name) => statuses.get(name) === true);
    const needsSecondWalk = (/** @type {Api.SourceInfo} */ { name, type }) =>
      searchedNames.includes(name) && (type === "native" || type === "rest");
    const unreadNames = selectedNames.filter(
      (name) => ![true, "no_such_field", "excluded"].includes(statuses.get(name) ?? ""),
    );
    return {
      startTime: new Date().toISOString(),
      rowCount: 0,
      selectedNames: [...searchedNames, ...unreadNames],
      unreadNames,
      secondWalkNames: this.#sources.filter(needsSecondWalk).map(({ name }) => name),
      walk: searchedNames.length > 0 ? "first" : "end",
    };
  }

  /** @param {CheckPosition} position */
  #listWalkSources({ walk, selectedNames, unreadNames, secondWalkNames, groupSize }) {
    const names = walk === "first" ? selectedNames : secondWalkNames.slice(0, groupSize);
    return names.filter((name) => !unreadNames.includes(name));
  }

  /**
   * Returns the next page of a walk, the lasting refusal of a second walk, or undefined if the walk has no source.
   * @param {CheckPosition} position
   * @param {AbortSignal} signal
   */
  async #fetchPage(position, signal) {
    const { token, walk } = position;
    const sources = this.#listWalkSources(position);
    if (sources.length === 0) return undefined;
    const sendRequest = (/** @type {Api.SearchRequest} */ request) =>
      sendRestated(request.query, (query) =>
        this.#client.fetchPage(
          { page_size: PAGE_SIZE, ...request, ...(query && { query }), allow_incomplete: true },
          signal,
        ),
      ).catch(getProblem);
    /** @type {Api.SearchRequest} */
    const start = {
      query: this.#request.query,
      sources,
      ...(walk === "second" && { order: position.isReversed ? "newest" : "oldest", read_mode: "sequential" }),
    };
    let result = await sendRequest(token ? { page_token: token, ...this.#changes } : start);
    // A query is invalid unless some selected source has each of its fields, so such sources are selected and dropped.
    if (!token && "code" in result && result.code === "invalid_query") {
      const drop_sources = this.#listFieldSourceNames(sources);
      result = await sendRequest({ ...start, sources: [...sources, ...drop_sources], page_size: 1 });
      // Only a request with a token can drop a source.
      if ("rows" in result) result = await sendRequest({ page_token: result.page_token, drop_sources });
    }
    if ("rows" in result || (walk === "second" && isLastingRefusal(result))) return result;
    throw new ProblemError(result);
  }

  /** @param {string[]} groupNames */
  #listFieldSourceNames(groupNames) {
    const selected = this.#sources.filter(({ name }) => this.#request.sources?.includes(name) ?? true);
    const group = selected.filter(({ name }) => groupNames.includes(name));
    return listFieldSources(group, selected).map(({ name }) => name);
  }

  /**
   * Returns the position after the last response of a walk.
   * @param {CheckPosition} position
   * @param {Api.Page | Api.Problem | undefined} response
   * @returns {CheckPosition}
   */
  #finishWalk(position, response) {
    const { token, secondWalkNames, groupSize = secondWalkNames.length } = position;
    const isTooLarge = !token && response && "code" in response && response.code === "token_budget_exceeded";
    if (isTooLarge && groupSize > 1) return { ...position, groupSize: groupSize >> 1 };
    const isSortable = (/** @type {string} */ name) =>
      !this.#sources.some((info) => info.name === name && !info.sortable);
    const next =
      position.walk === "second"
        ? finishGroup(position, this.#listWalkSources(position), response, this.#sources)
        : { ...position, secondWalkNames: secondWalkNames.filter(isSortable) };
    return { ...next, token: undefined, walk: next.secondWalkNames.length > 0 ? "second" : "end" };
  }

  /**
   * @param {Pass} pass
   * @param {CheckPosition} position
   * @param {AbortSignal} signal
   */
  async #readPage(pass, position, signal) {
    const { drop_sources = [] } = this.#changes;
    const next = { ...position, unreadNames: [...new Set([...position.unreadNames, ...drop_sources])] };
    const response = await this.#fetchPage(next, signal);
    if (signal.aborted) return;
    const page = response && "rows" in response ? response : undefined;
    const { token, failures } = findContinuation(position, page);
    this.#changes = {};
    const progress = { ...next, ...(page && this.#describeProgress(next, page, !token)) };
    if (page && next.isReversed) progress.finishedProbes = listFinishedProbes(next, page);
    const isFinished = this.#listWalkSources(progress).every((name) => progress.finishedProbes?.includes(name));
    const needsPage = token && (!next.isReversed || !isFinished || failures.length > 0);
    this.position = needsPage ? { ...progress, token } : this.#finishWalk(progress, response);
    const knownRows = pass.compareRows(page?.rows ?? [], this.#log.responseCount, position.walk === "second");
    const firstIndex = Math.min(
      ...[this.listFoundRows(), pass.heldRows].map(([row]) => row?.responseIndex ?? Infinity),
    );
    this.#log.appendResponse({ before: position, after: this.position, knownRows, pass, firstIndex });
    if (failures.length > 0) throw new ProblemError({ code: "source_failed", detail: "", sources: failures });
  }

  /**
   * @param {CheckPosition} position
   * @param {Api.Page} page
   * @param {boolean} isLast
   * @returns {Partial<CheckPosition>}
   */
  #describeProgress({ walk, rowCount, unreadNames, secondWalkNames, missingCounts }, page, isLast) {
    const counts = { rowCount: rowCount + page.rows.length, missingCounts: new Map(missingCounts) };
    for (const { source } of page.rows)
      counts.missingCounts.set(source, (counts.missingCounts.get(source) ?? 0) + (walk === "first" ? 1 : -1));
    if (walk !== "first") return counts;
    const failures = isLast ? [...page.unavailable_sources, ...(page.skipped_sources ?? [])] : [];
    const isInterleave = (this.#request.order ?? "interleave") === "interleave";
    return {
      ...counts,
      unreadNames: [...new Set([...unreadNames, ...listSourceNames(failures)])],
      secondWalkNames: [...new Set([...secondWalkNames, ...((isInterleave && page.unverified_sources) || [])])],
    };
  }
}

/**
 * Returns the token that continues the walk after page, if any does, and the failures that keep it from going on.
 * @param {CheckPosition} position
 * @param {Api.Page | undefined} page
 */
function findContinuation({ walk }, page) {
  if (page?.stop_reason !== "unavailable") return { token: page?.next_page_token, failures: [] };
  const failures = page.unavailable_sources.filter(isBlocking);
  const isBlocked = walk === "first" ? failures.length > 0 : hasOutage(failures);
  return isBlocked ? { token: page.next_page_token, failures } : { token: undefined, failures: [] };
}

/** @param {Api.SourceFailure} failure */
function isBlocking(failure) {
  return failure.code !== "dropped" && (failure.code === "source_reconfigured" || !isPermanentFailure(failure));
}
