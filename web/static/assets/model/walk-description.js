import { getProblem } from "./client.js";
import { recoverRequest } from "./search-request.js";

/** Loads what only the server can tell about the current walk: its query and the terms to highlight. */
export class WalkDescription {
  /** @type {Api.SearchRequest | undefined} The request for the walk from its first row, once it is known. */
  request;
  /** @type {Api.Term[]} */
  terms = [];
  /** @type {string[]} The sources that the walk searches, according to the last explanation. */
  searchedNames = [];
  /** True if the last request failed. */
  hasFailed = false;
  /** True once request has the query as the server has understood it. */
  isLoaded = false;

  #abortController = new AbortController();
  #fetchExplanation;
  #onLoad;

  /**
   * @param {import("./scan-progress.js").FetchExplanation} fetchExplanation
   * @param {() => void} onLoad
   */
  constructor(fetchExplanation, onLoad) {
    this.#fetchExplanation = fetchExplanation;
    this.#onLoad = onLoad;
  }

  /**
   * Starts to describe another walk.
   * @param {Api.SearchRequest} request Its first request. It has neither query nor token if there is no walk.
   */
  reset(request) {
    this.#abortController.abort();
    this.#abortController = new AbortController();
    const { start_time, ...wholeSearch } = request;
    this.request = request.query ? wholeSearch : undefined;
    this.terms = [];
    this.isLoaded = false;
    this.hasFailed = false;
    if (request.query || request.page_token) void this.load(request);
  }

  /** @param {Api.SearchRequest} request The query or any token of the walk. */
  async load(request) {
    const { signal } = this.#abortController;
    this.hasFailed = false;
    const result = await this.#fetchExplanation(request, signal).catch(getProblem);
    if (signal.aborted) return;
    this.hasFailed = "code" in result;
    if ("code" in result) return;
    const recovered = recoverRequest(result);
    this.request = { ...(this.request ?? recovered), query: recovered.query };
    this.terms = result.terms;
    this.isLoaded = true;
    this.searchedNames = result.sources.filter(({ searched }) => searched).map(({ source }) => source);
    this.#onLoad();
  }
}
