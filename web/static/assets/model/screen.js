import { getProblem } from "./client.js";
import { isOutage } from "./source-failures.js";

export const SCREEN_ROW_COUNT = 50;
/** Marks a previous_page_token where the page keeps it, since only its user knows that it leads back. */
const BACKWARD_PREFIX = "back.";

/**
 * @typedef {Api.SearchRequest & Pick<import("./address.js").Position, "record" | "isDamaged">} ScreenRequest
 * @typedef {(request: ScreenRequest, signal: AbortSignal) => Promise<Api.Page>} FetchPage
 *
 * @typedef {"paused" | "loading" | "refused" | "blocked" | "done"} ScreenStatus
 * paused: more rows are due and no request is in flight. refused: the last request failed.
 * blocked: only unavailable sources remain. done: the screen is full or the walk has ended.
 */

/**
 * The rows that the user sees as one page. The server may end a page early, so a screen takes as many
 * API pages as it needs.
 *
 * Invariant: #request asks for the row after the last of rows, and for no more rows than the screen lacks.
 * The order of a walk does not depend on page size, so bookmark reproduces rows, and nextToken follows
 * them exactly, however the requests were split, aborted or retried.
 *
 * A screen that is opened with the token of a later screen's previousToken first fills backward, and #request
 * then asks for the rows before the first of rows. If the walk's start comes before it is full, it stays short, so that
 * Next leads to that later screen again. It goes on forward only if it is empty or starts at row 1.
 */
export class Screen {
  /** @type {ScreenStatus} */
  status = "paused";
  /** @type {Api.Row[]} */
  rows = [];
  /** @type {string | undefined} The token of the first row. A new query has none until its first response. */
  bookmark;
  /** @type {string | undefined} The token of the screen that ends before this one, if the server gives one. */
  previousToken;
  /** @type {string | undefined} The server's reason for giving none. */
  noPreviousReason;
  /** @type {Api.PageInfo | undefined} The page that was received last, with the next token of the last of rows. */
  lastPage;
  /** @type {Api.Problem | undefined} Set while status is "refused". */
  problem;
  /** @type {string[]} The sources that failed before this screen. A page names a source only when its turn comes. */
  earlierOutages = [];
  /** The number of rows that the walk delivered before this screen. */
  rowOffset = 0;
  responseCount = 0;
  /** When the last page arrived, in milliseconds since the epoch. */
  responseTime = 0;
  /** @type {Api.Profile | undefined} That of the slowest response. */
  profile;
  /** True if reading backward has reached the first row, whose offset need not be 0 once rows have changed. */
  isAtStart = false;
  /** @type {string[]} The sources that were dropped on this screen, and that bookmark does not record as dropped. */
  droppedNames;
  /** True if a source was restarted on this screen, which initialToken does not record. */
  hasRestart = false;

  /** @type {Map<string, Api.SourceFailure | undefined>} What is last known of a source: undefined if it answered. */
  #lastFailures = new Map();
  /** @type {ScreenRequest} */
  #request;
  #fetchPage;
  #onChange;
  #abortController = new AbortController();
  #requestBudget = 0;
  #isBackward;
  /** True if the screen has all its rows, although fewer than SCREEN_ROW_COUNT. */
  #isShort = false;
  /** True once a source has failed, which shows that the server accepts the query for every selected source. */
  #isQueryAccepted = false;
  #isFirstPage;

  /**
   * @param {import("./address.js").Position} position
   * @param {FetchPage} fetchPage
   * @param {(screen: Screen) => void} onChange
   */
  constructor({ digest, outages, changedRange, openRow, walkId, isFirstPage, ...request }, fetchPage, onChange) {
    this.#isFirstPage = isFirstPage === true;
    this.initialToken = this.bookmark = request.page_token;
    this.#isBackward = request.page_token?.startsWith(BACKWARD_PREFIX) === true;
    if (this.#isBackward) request.page_token = request.page_token?.slice(BACKWARD_PREFIX.length);
    this.initialRequest = this.#request = request;
    this.droppedNames = request.drop_sources ?? [];
    this.#fetchPage = fetchPage;
    this.#onChange = onChange;
  }

  /** True while rows may yet be added before the first, so that previousToken is not final. */
  get isSeekingStart() {
    return this.status === "loading" && (this.#isBackward || this.rows.length === 0);
  }

  /** True while the next request reads backward. It cannot pass over a source, whose rows no later page would deliver. */
  get isBackward() {
    return this.#isBackward;
  }

  /** True if the page before this screen starts with row 1 of the results. */
  get followsFirstPage() {
    return this.rowOffset > 0 && this.rowOffset <= SCREEN_ROW_COUNT && !this.lastPage?.start_time;
  }

  /** True if bookmark reads the first page backward. The API has no token that reads it forward, but the query does. */
  get isBackwardFirstPage() {
    const isFirstPage = this.#isFirstPage || (this.isAtStart && !this.lastPage?.start_time);
    return isFirstPage && this.bookmark?.startsWith(BACKWARD_PREFIX) === true;
  }

  /** False at the first row of the results, and before the first response. */
  get hasEarlierRows() {
    if (this.isAtStart) return false;
    return Boolean(this.previousToken ?? this.noPreviousReason) || (this.rowOffset > 0 && !this.lastPage?.start_time);
  }

  /** False for a cited row and for a damaged address. */
  get isSearch() {
    return Boolean(this.initialRequest.query ?? this.initialRequest.page_token);
  }

  get allowIncomplete() {
    return this.#request.allow_incomplete === true;
  }

  /** The token of the following screen. It is undefined until this screen is full, and at the end of the walk. */
  get nextToken() {
    return this.#isFull ? this.lastPage?.next_page_token : undefined;
  }

  get #isFull() {
    return this.#isShort || this.rows.length === SCREEN_ROW_COUNT;
  }

  get isLast() {
    return this.status === "done" && this.nextToken === undefined;
  }

  /**
   * Lists the sources that were dropped, or that failed and have not answered since.
   * @returns {Api.SourceFailure[]}
   */
  listUnavailableSources() {
    const hasEnded = this.lastPage && !this.lastPage.next_page_token;
    const earlier = this.earlierOutages
      .filter((source) => !this.#lastFailures.has(source))
      .map((source) => ({ source, code: "earlier_outage", detail: "It has not answered since an earlier page." }));
    const failures = [...[...this.#lastFailures.values()].flatMap((failure) => failure ?? []), ...earlier];
    return hasEnded ? failures.filter((failure) => !isOutage(failure)) : failures;
  }

  /** Lists the unavailable sources that are still part of the walk. */
  listOutages() {
    return this.listUnavailableSources().filter(isOutage);
  }

  /** @param {string} sourceName */
  hasAnswered(sourceName) {
    return this.#lastFailures.has(sourceName) && !this.#lastFailures.get(sourceName);
  }

  /**
   * Records that sources of earlierOutages have answered, although without a matching row.
   * @param {string[]} sourceNames
   */
  markRecovered(sourceNames) {
    for (const name of sourceNames) if (!this.#lastFailures.has(name)) this.#lastFailures.set(name, undefined);
    this.#onChange(this);
  }

  /**
   * Requests pages until the screen is done or fails. If it is already loading, only the budget changes.
   * @param {number} requestBudget The most requests to send before the screen pauses.
   */
  load(requestBudget = Infinity) {
    this.#requestBudget = requestBudget;
    if (this.status === "loading" || this.status === "done") return;
    this.#abortController = new AbortController();
    this.problem = undefined;
    this.#setStatus("loading");
    void this.#fill(this.#abortController.signal);
  }

  /** Aborts the request in flight. A later load continues from the last response. */
  stop() {
    if (this.status !== "loading") return;
    this.#abortController.abort();
    // The rows scanned so far held no match, so a bookmark need not scan them again.
    if (this.rows.length === 0) this.bookmark = this.#markDirection(this.#request.page_token);
    this.#setStatus("paused");
  }

  /** Continues past sources that fail. Their positions stay in the token. */
  passOverFailures() {
    this.#request = { ...this.#request, allow_incomplete: true };
    this.load();
  }

  /**
   * Continues without the named sources for the rest of the walk.
   * @param {string[]} sourceNames
   */
  dropSources(sourceNames) {
    const names = new Set([...(this.#request.drop_sources ?? []), ...sourceNames]);
    this.#request = { ...this.#request, drop_sources: [...names] };
    this.droppedNames = [...new Set([...this.droppedNames, ...names])];
    this.load();
  }

  /**
   * Reads the named sources again from their start.
   * @param {string[]} sourceNames
   */
  restartSources(sourceNames) {
    const names = new Set([...(this.#request.restart_sources ?? []), ...sourceNames]);
    this.#request = { ...this.#request, restart_sources: [...names] };
    this.load();
  }

  /** @param {AbortSignal} signal */
  async #fill(signal) {
    while (this.status === "loading" && !signal.aborted) {
      this.#requestBudget--;
      const result = await this.#fetchNextPage(signal);
      const forwardToken = "rows" in result && this.#isBackward && (await this.#fetchForwardToken(result, signal));
      if (signal.aborted) return;
      if ((result.profile?.duration_ms ?? 0) > (this.profile?.duration_ms ?? 0)) this.profile = result.profile;
      if ("rows" in result) {
        this.#addPage(result);
        if (forwardToken) this.bookmark = forwardToken;
        this.#setStatus(this.#deriveStatus(this.lastPage ?? result));
      } else {
        this.problem = result;
        this.#setStatus("refused");
      }
    }
  }

  /**
   * With a query, allow_incomplete also drops every source that cannot serve the order or the start time. The user has
   * only agreed to pass over failures, so a query is first sent without it.
   * @param {AbortSignal} signal
   * @returns {Promise<Api.Page | Api.Problem>}
   */
  async #fetchNextPage(signal) {
    const request = { ...this.#request, page_size: SCREEN_ROW_COUNT - this.rows.length };
    const isUncheckedQuery = Boolean(request.query) && !this.#isQueryAccepted;
    if (this.#isBackward || isUncheckedQuery) request.allow_incomplete = false;
    const result = await this.#fetchPage(request, signal).catch(getProblem);
    if (!isUncheckedQuery || "rows" in result || result.code !== "source_failed") return result;
    this.#isQueryAccepted = true;
    return this.allowIncomplete ? this.#fetchNextPage(signal) : result;
  }

  /**
   * Returns a token that reads forward from the first row of page, if page completes the screen. That makes the better
   * bookmark, because a backward token cannot pass over a source. Only the preceding page has such a token.
   * @param {Api.Page} page A page that was read backward.
   * @param {AbortSignal} signal
   */
  async #fetchForwardToken({ rows, previous_page_token }, signal) {
    if (signal.aborted || !previous_page_token || this.rows.length + rows.length < SCREEN_ROW_COUNT) return undefined;
    const request = { page_token: previous_page_token, page_size: SCREEN_ROW_COUNT };
    const result = await this.#fetchPage(request, signal).catch(getProblem);
    return "rows" in result && result.stop_reason !== "recovering" ? result.next_page_token : undefined;
  }

  /** @param {string | undefined} token */
  #markDirection(token) {
    return token && this.#isBackward ? BACKWARD_PREFIX + token : token;
  }

  /** @param {Api.Page} page */
  #addPage({ rows, ...page }) {
    const [hadRows, isRecovering] = [this.rows.length > 0, page.stop_reason === "recovering"];
    // The bookmark skips leading pages without rows, so that it opens without their scan or recovery.
    if (!hadRows && (rows.length > 0 || !this.lastPage)) this.#setBookmark(page);
    if (!hadRows || (this.#isBackward && !isRecovering)) this.#setStart(page);
    this.rows.splice(this.#isBackward ? 0 : this.rows.length, 0, ...rows);
    const nextToken = this.#isBackward && hadRows ? this.lastPage?.next_page_token : page.next_page_token;
    this.lastPage = { ...page, next_page_token: nextToken };
    this.#recordResponse(rows, page);
    this.#prepareNextRequest(page, nextToken);
  }

  /** @param {Api.PageInfo} page Its token records the drops so far. */
  #setBookmark(page) {
    this.bookmark = this.#markDirection(page.page_token);
    this.droppedNames = [];
  }

  /**
   * @param {Api.PageInfo} page
   * @param {string | undefined} nextToken The token after the last of rows.
   */
  #prepareNextRequest(page, nextToken) {
    const backwardToken = this.#isBackward && getBackwardToken(page);
    if (this.#isBackward && !backwardToken) {
      this.isAtStart = !page.no_previous_reason;
      this.#isShort = this.rows.length > 0 && this.rowOffset !== 0;
    }
    this.#isBackward = Boolean(backwardToken);
    this.#request = { page_token: backwardToken || nextToken, allow_incomplete: this.allowIncomplete };
  }

  /** @param {Api.PageInfo} page A page that starts where the screen does. */
  #setStart({ row_offset, previous_page_token, no_previous_reason }) {
    this.rowOffset = row_offset;
    this.previousToken = previous_page_token && BACKWARD_PREFIX + previous_page_token;
    this.noPreviousReason = no_previous_reason;
  }

  /**
   * @param {Api.Row[]} rows
   * @param {Api.PageInfo} page
   */
  #recordResponse(rows, page) {
    this.responseCount++;
    this.responseTime = Date.now();
    this.hasRestart ||= this.#request.restart_sources !== undefined;
    for (const source of this.#request.restart_sources ?? []) this.#lastFailures.set(source, undefined);
    for (const { source } of rows) this.#lastFailures.set(source, undefined);
    for (const failure of page.unavailable_sources) this.#lastFailures.set(failure.source, failure);
  }

  /**
   * @param {Api.PageInfo} page
   * @returns {ScreenStatus}
   */
  #deriveStatus(page) {
    if (!page.next_page_token || this.#isFull) return "done";
    if (page.stop_reason === "unavailable") return page.unavailable_sources.some(isOutage) ? "blocked" : "done";
    return this.#requestBudget > 0 ? "loading" : "paused";
  }

  /** @param {ScreenStatus} status */
  #setStatus(status) {
    this.status = status;
    this.#onChange(this);
  }
}

/**
 * Returns the token that goes on backward after page, if any does.
 * @param {Api.PageInfo} page
 */
function getBackwardToken(page) {
  return page.stop_reason === "recovering" ? page.next_page_token : page.previous_page_token;
}
