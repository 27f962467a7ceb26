import { getProblem } from "./client.js";

/** A screen that fills with fewer responses is over before its progress could be read. */
const MIN_RESPONSE_COUNT = 2;

/**
 * @typedef {import("./screen.js").Screen} Screen
 * @typedef {typeof import("./client.js").fetchExplanation} FetchExplanation
 *
 * @typedef {object} SourceProgress
 * @property {string} source
 * @property {string} status
 * @property {number} rowCount The rows scanned, or those that a recovery has passed.
 * @property {number} [totalCount] The value that rowCount reaches, if it is known.
 */

/** Follows how far each source is while a screen scans or recovers. */
export class ScanProgress {
  /** @type {Screen | undefined} */
  #screen;
  /** @type {string | undefined} The token whose explanation was requested last. */
  #token;
  /** @type {Api.SourceExplanation[]} */
  #sources = [];
  /** @type {Map<string, number> | undefined} For each source, the rows under its pushed filter. */
  #totalCounts;
  #walkId = 0;
  #isLoading = false;
  #abortController = new AbortController();
  #fetchExplanation;
  #onChange;

  /**
   * @param {FetchExplanation} fetchExplanation
   * @param {() => void} onChange
   */
  constructor(fetchExplanation, onChange) {
    this.#fetchExplanation = fetchExplanation;
    this.#onChange = onChange;
  }

  /** @returns {SourceProgress[]} */
  listSources() {
    return this.#sources.map(({ source, status, rows_scanned, rows_recovered = 0, rows_to_recover }) =>
      status === "recovering"
        ? { source, status, rowCount: rows_recovered, totalCount: rows_to_recover }
        : { source, status, rowCount: rows_scanned, totalCount: this.#totalCounts?.get(source) },
    );
  }

  /**
   * Requests the progress of screen if it has advanced. At most one such request is in flight.
   * @param {Screen | undefined} screen
   * @param {number} walkId
   */
  update(screen, walkId) {
    if (walkId !== this.#walkId) {
      this.#abortController.abort();
      [this.#abortController, this.#walkId, this.#totalCounts] = [new AbortController(), walkId, undefined];
    }
    if (screen !== this.#screen) this.#sources = [];
    this.#screen = screen;
    const token = screen && getScanToken(screen);
    if (token && token !== this.#token && !this.#isLoading) void this.#loadSources(token);
  }

  /** @param {string} token */
  async #loadSources(token) {
    const screen = this.#screen;
    [this.#token, this.#isLoading] = [token, true];
    const result = await this.#fetchExplanation({ page_token: token }, this.#abortController.signal).catch(getProblem);
    this.#isLoading = false;
    if (!("code" in result) && screen === this.#screen) {
      this.#sources = result.sources.filter(({ searched }) => searched);
      // After a start time or a turn, the rows scanned do not count from the first row.
      const countsFromStart =
        !screen?.lastPage?.start_time && screen?.initialToken === screen?.initialRequest.page_token;
      if (!this.#totalCounts && countsFromStart) this.#loadTotalCounts();
    }
    this.#onChange();
    this.update(this.#screen, this.#walkId);
  }

  /** Counts the rows that each source's scan covers, at the cost of one request to each source for the walk. */
  #loadTotalCounts() {
    const totalCounts = (this.#totalCounts = new Map());
    const unfinished = this.#sources.filter(({ status }) => status !== "exhausted");
    new Set(unfinished.map(({ pushed_filter }) => pushed_filter)).forEach(async (filter) => {
      const sources = unfinished.filter(({ pushed_filter }) => pushed_filter === filter).map(({ source }) => source);
      const request = { query: filter ?? "*", sources, count: true };
      const result = await this.#fetchExplanation(request, this.#abortController.signal).catch(getProblem);
      if ("code" in result) return;
      for (const { source, hits } of result.sources) if (hits?.exact) totalCounts.set(source, hits.count);
      this.#onChange();
    });
  }
}

/**
 * Returns the token from which the scan or the recovery of screen continues, if one is in progress.
 * @param {Screen} screen
 */
function getScanToken({ status, responseCount, lastPage }) {
  const isScanning = status === "paused" || (status === "loading" && responseCount >= MIN_RESPONSE_COUNT);
  return isScanning ? lastPage?.next_page_token : undefined;
}

/**
 * Marks the sources of an earlier outage that have advanced during screen without giving it a row. It compares the
 * screen's two tokens, which costs the sources nothing. In a time order a source can answer without advancing. There, a
 * row that is not late proves that every source has either answered or been named by the page.
 * @param {Screen} screen A screen that is full.
 * @param {FetchExplanation} fetchExplanation
 */
export async function detectRecoveredSources(screen, fetchExplanation) {
  const [before, after] = await Promise.all(
    [screen.bookmark, screen.nextToken].map((token) => fetchExplanation({ page_token: token }).catch(getProblem)),
  );
  if ("code" in before || "code" in after) return;
  const earlierCounts = new Map(before.sources.map(({ source, rows_scanned }) => [source, rows_scanned]));
  const hasMergedAllSources = after.order !== "interleave" && screen.rows.some(({ late }) => !late);
  const advanced = after.sources.filter(
    ({ source, status, rows_scanned }) =>
      hasMergedAllSources || status === "exhausted" || rows_scanned > (earlierCounts.get(source) ?? 0),
  );
  screen.markRecovered(advanced.map(({ source }) => source));
}
