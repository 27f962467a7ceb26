import { getProblem } from "./client.js";
import { computeRowKey } from "./row-digest.js";
import { AUTOMATIC_COUNT_MILLISECONDS } from "./search-count.js";
import { listSourceNames } from "./source-failures.js";

const MAX_PAGE_SIZE = 1000;

/**
 * Deletions can hide arrivals from the comparison with the count. So once this tab has shown a walk from its first row to
 * its last, this class reads the search again and looks for a row that was not shown. It does so once for each count.
 */
export class ArrivalCheck {
  isRunning = false;

  /** @type {{walkId: number, counts: Api.Counts | undefined} | undefined} The walk and the count that are checked. */
  #target;
  /** @type {Api.SearchRequest | undefined} Continues the check. It is undefined at the end of the search. */
  #nextRequest;
  /** @type {string[]} The keys of the rows that had not been shown when the check received them. */
  #unreadKeys = [];
  /** False after a timeout or a failure. */
  #mayRunAutomatically = true;
  /** @type {Api.PageInfo | undefined} Set while the current screen is the last, and the count shows no arrival. */
  #lastPage;
  /** @type {Set<string> | undefined} Set with #lastPage, if this tab has shown every row before it. */
  #readKeys;
  #abortController = new AbortController();
  #fetchPage;
  #onChange;

  /**
   * @param {import("./screen.js").FetchPage} fetchPage
   * @param {() => void} onChange
   */
  constructor(fetchPage, onChange) {
    this.#fetchPage = fetchPage;
    this.#onChange = onChange;
  }

  get hasUnreadRow() {
    return this.#unreadKeys.some((rowKey) => this.#readKeys?.has(rowKey) === false);
  }

  /** True if the check of the current screen has timed out or failed, and still has no result. */
  get isInterrupted() {
    return this.#isUndecided && !this.#mayRunAutomatically;
  }

  get #isUndecided() {
    return Boolean(this.#readKeys && this.#nextRequest) && !this.hasUnreadRow;
  }

  /**
   * Runs the check while the last screen has a count that shows no arrival.
   * @param {import("./pager.js").Pager} pager
   * @param {Api.SearchRequest | undefined} request The search of the current screen, once that is known.
   * @param {import("./search-count.js").SearchCount} count
   */
  update(pager, request, { status, isCurrent, rowSurplus, counts }) {
    const { screen, walkId } = pager;
    const isCounted = status === "done" && isCurrent && rowSurplus >= 0;
    const lastPage = isCounted ? getCheckablePage(screen) : undefined;
    if (lastPage === this.#lastPage) return;
    this.#lastPage = lastPage;
    this.#readKeys = lastPage && pager.collectReadKeys();
    if (!lastPage || !this.#readKeys) return this.#abortRequest();
    if (walkId !== this.#target?.walkId || counts !== this.#target.counts) {
      this.#abortRequest();
      this.#nextRequest = buildFirstRequest(request, lastPage, counts);
      [this.#target, this.#unreadKeys, this.#mayRunAutomatically] = [{ walkId, counts }, [], true];
    }
    if (this.#isUndecided && this.#mayRunAutomatically && !this.isRunning)
      void this.#runCheck(AUTOMATIC_COUNT_MILLISECONDS);
  }

  /** Pauses a running check, and continues an interrupted one without a timeout. */
  toggle() {
    if (this.isRunning) return this.#pauseCheck();
    void this.#runCheck(Infinity);
    this.#onChange();
  }

  #abortRequest() {
    this.#abortController.abort();
    this.isRunning = false;
  }

  #pauseCheck() {
    this.#abortRequest();
    if (this.#isUndecided) this.#mayRunAutomatically = false;
    this.#onChange();
  }

  /** @param {number} maxMilliseconds */
  async #runCheck(maxMilliseconds) {
    const { signal } = (this.#abortController = new AbortController());
    if (Number.isFinite(maxMilliseconds)) setTimeout(() => signal.aborted || this.#pauseCheck(), maxMilliseconds);
    this.isRunning = true;
    while (this.#isUndecided) {
      const request = { ...this.#nextRequest, page_size: MAX_PAGE_SIZE, allow_incomplete: true };
      const page = await this.#fetchPage(request, signal).catch(getProblem);
      if (signal.aborted) return;
      if (!("rows" in page)) break;
      this.#unreadKeys = page.rows.map(computeRowKey).filter((rowKey) => !this.#readKeys?.has(rowKey));
      this.#nextRequest = page.next_page_token ? { page_token: page.next_page_token } : undefined;
      if (page.stop_reason === "unavailable") break;
    }
    this.#pauseCheck();
  }
}

/**
 * Returns the last page of the walk if screen has it. The screen of a query has just read the search from its start.
 * @param {import("./screen.js").Screen | undefined} screen
 */
function getCheckablePage(screen) {
  return screen?.isLast && !screen.initialRequest.query ? screen.lastPage : undefined;
}

/**
 * Returns undefined if every source is dropped, because the API refuses an empty list of sources.
 * @param {Api.SearchRequest | undefined} request
 * @param {Api.PageInfo} lastPage
 * @param {Api.Counts | undefined} counts
 */
function buildFirstRequest(request, { unavailable_sources, start_time }, counts) {
  const droppedNames = listSourceNames(unavailable_sources);
  const sources = Object.keys(counts?.counts_by_source ?? {}).filter((name) => !droppedNames.includes(name));
  return sources.length > 0 ? { ...request, sources, start_time } : undefined;
}
