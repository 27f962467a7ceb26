import { getProblem } from "./client.js";
import { computeRowKey } from "./row-digest.js";
import { listSourceNames } from "./source-failures.js";

const MAX_PAGE_SIZE = 1000;

/**
 * Deletions can hide arrivals from the comparison with the count. So once this tab has shown a walk from its first row to
 * its last, this class reads the search again and looks for a row that was not shown.
 */
export class ArrivalCheck {
  hasUnreadRow = false;
  isRunning = false;

  /** @type {Api.PageInfo | undefined} The last page of the walk that is checked. */
  #lastPage;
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

  /**
   * Starts a check when the last screen has a count that shows no arrival, and aborts it when either is replaced.
   * @param {import("./pager.js").Pager} pager
   * @param {Api.SearchRequest | undefined} request The search of the current screen, once that is known.
   * @param {import("./search-count.js").SearchCount} count
   */
  update(pager, request, count) {
    const { screen } = pager;
    const isCounted = count.status === "done" && count.isCurrent && count.rowSurplus >= 0;
    // The screen of a query has just read the search from its start.
    const lastPage = isCounted && screen?.isLast && !screen.initialRequest.query ? screen.lastPage : undefined;
    if (lastPage === this.#lastPage) return;
    this.#abortController.abort();
    this.#abortController = new AbortController();
    this.hasUnreadRow = this.isRunning = false;
    this.#lastPage = lastPage;
    const readKeys = lastPage && pager.collectReadKeys();
    if (!readKeys) return;
    const droppedNames = listSourceNames(lastPage.unavailable_sources);
    const sources = Object.keys(count.counts?.counts_by_source ?? {}).filter((name) => !droppedNames.includes(name));
    void this.#runCheck({ ...request, sources, start_time: lastPage.start_time }, readKeys);
  }

  /**
   * @param {Api.SearchRequest} request
   * @param {Set<string>} readKeys
   */
  async #runCheck(request, readKeys) {
    const { signal } = this.#abortController;
    this.isRunning = true;
    while (this.isRunning) {
      const pageRequest = { ...request, page_size: MAX_PAGE_SIZE, allow_incomplete: true };
      const page = await this.#fetchPage(pageRequest, signal).catch(getProblem);
      if (signal.aborted) return;
      if (!("rows" in page)) break;
      this.hasUnreadRow = page.rows.some((row) => !readKeys.has(computeRowKey(row)));
      if (this.hasUnreadRow || !page.next_page_token || page.stop_reason === "unavailable") break;
      request = { page_token: page.next_page_token };
    }
    this.isRunning = false;
    this.#onChange();
  }
}
