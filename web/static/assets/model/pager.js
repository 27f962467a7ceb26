import { Screen } from "./screen.js";

/** The number of screens kept in memory, the current and the prefetched one included. */
export const CACHED_SCREEN_COUNT = 12;

/**
 * @typedef {object} PagerOptions
 * @property {import("./screen.js").FetchPage} fetchPage
 * @property {Pick<import("./address.js").Address, "readRequest" | "pushRequest" | "replaceRequest">} address
 * @property {import("./trail.js").Trail} trail
 * @property {() => void} onChange Called when the current screen is replaced or changes.
 */

/** Moves between screens, and keeps the address, the trail and the prefetched screen in step. */
export class Pager {
  /** @type {Screen | undefined} */
  screen;
  /** @type {string | undefined} */
  previousToken;
  /** Shared by screens that were reached from each other, and that therefore have the same query. */
  walkId = 0;

  /** @type {Map<Screen, number>} The walkId of each cached screen, least recently used first. */
  #cache = new Map();
  #walkCount = 0;
  #options;

  /** @param {PagerOptions} options */
  constructor(options) {
    this.#options = options;
  }

  /** Shows the screen that the address names: on page load, Back and Forward. */
  restoreFromAddress() {
    this.#showScreen(this.#options.address.readRequest());
  }

  /**
   * Opens a new query or a bookmark.
   * @param {Api.SearchRequest} request
   */
  open(request) {
    const { address } = this.#options;
    // A query that never got a token is not worth a history entry.
    if (this.screen && !this.screen.bookmark) address.replaceRequest(request);
    else address.pushRequest(request);
    this.#showScreen(request);
  }

  showNext() {
    const { nextToken, bookmark } = this.screen ?? {};
    if (!nextToken || !bookmark) return;
    this.#options.trail.setPrevious(nextToken, bookmark);
    this.#showAdjacentScreen(nextToken);
  }

  showPrevious() {
    if (this.previousToken) this.#showAdjacentScreen(this.previousToken);
  }

  /** @param {string} token */
  #showAdjacentScreen(token) {
    const request = { page_token: token, allow_incomplete: this.screen?.allowIncomplete };
    this.#options.address.pushRequest(request);
    this.#showScreen(request, this.walkId);
  }

  /**
   * @param {Api.SearchRequest | undefined} request
   * @param {number} [walkId]
   */
  #showScreen(request, walkId) {
    // Nothing is current while screens stop and start, so that they do not write to the new address.
    this.screen = undefined;
    const screen = request && this.#getScreen(request, walkId);
    for (const other of this.#cache.keys()) if (other !== screen) other.stop();
    if (request?.allow_incomplete) screen?.passOverFailures();
    else screen?.load();

    this.screen = screen;
    this.walkId = (screen && this.#cache.get(screen)) ?? 0;
    this.previousToken = request?.page_token && this.#options.trail.getPrevious(request.page_token);
    this.#publish();
  }

  /**
   * Returns the cached screen for request, or a new one.
   * @param {Api.SearchRequest} request
   * @param {number} [walkId]
   */
  #getScreen(request, walkId) {
    const token = request.page_token;
    const screens = [...this.#cache.keys()];
    const cached = token
      ? screens.findLast((screen) => screen.bookmark === token || screen.initialRequest.page_token === token)
      : undefined;
    const screen = cached ?? new Screen(request, this.#options.fetchPage, this.#handleScreenChange);
    const screenWalkId = walkId ?? this.#cache.get(screen) ?? ++this.#walkCount;
    this.#cache.delete(screen);
    this.#cache.set(screen, screenWalkId);
    if (this.#cache.size > CACHED_SCREEN_COUNT) this.#cache.delete(screens[0]);
    return screen;
  }

  /** @param {Screen} screen */
  #handleScreenChange = (screen) => {
    if (screen === this.screen) this.#publish();
  };

  #publish() {
    const { screen, previousToken } = this;
    const { address, trail, onChange } = this.#options;
    if (screen?.bookmark) {
      address.replaceRequest({ page_token: screen.bookmark, allow_incomplete: screen.allowIncomplete });
      if (previousToken) trail.setPrevious(screen.bookmark, previousToken);
    }
    if (screen?.nextToken) this.#prefetch({ page_token: screen.nextToken, allow_incomplete: screen.allowIncomplete });
    onChange();
  }

  /**
   * Sends one request for the next screen. A scan that the user may never look at must not spend
   * the sources' quota, so the rest waits for Next.
   * @param {Api.SearchRequest} request
   */
  #prefetch(request) {
    const screen = this.#getScreen(request, this.walkId);
    if (!screen.lastPage) screen.load(1);
  }
}
