import { Screen } from "./screen.js";

/** The number of screens kept in memory, the current and the prefetched one included. */
export const CACHED_SCREEN_COUNT = 12;
/** An older screen is not shown during its revalidation. This is longer than a user reads one page. */
export const MAX_SCREEN_AGE_MILLISECONDS = 10 * 60 * 1000;
/** The limit for a prefetched screen that reports an outage or the end of the results, since either may have passed. */
export const MAX_VOLATILE_AGE_MILLISECONDS = 2000;

/**
 * The screens of one walk that were used last. Equal searches have equal tokens, although their rows change over time,
 * so a screen must never outlive its walk.
 */
export class ScreenCache {
  /** @type {Set<Screen>} The least recently used screen comes first. */
  #screens = new Set();
  /** @type {WeakSet<Screen>} */
  #shownScreens = new WeakSet();
  #fetchPage;
  #onChange;

  /**
   * @param {import("./screen.js").FetchPage} fetchPage
   * @param {(screen: Screen) => void} onChange
   */
  constructor(fetchPage, onChange) {
    this.#fetchPage = fetchPage;
    this.#onChange = onChange;
  }

  /** @param {string | undefined} token */
  findScreen(token) {
    if (!token) return undefined;
    return [...this.#screens].findLast((screen) => screen.bookmark === token || screen.initialToken === token);
  }

  /**
   * Returns a screen that is not in the cache.
   * @param {import("./address.js").Position} position
   */
  createScreen(position) {
    return new Screen(position, this.#fetchPage, this.#onChange);
  }

  /**
   * @param {Screen} shownScreen
   * @param {Screen} replacement The result of its revalidation.
   */
  replaceScreen(shownScreen, replacement) {
    replacement.initialToken = shownScreen.initialToken;
    replacement.hasRestart = shownScreen.hasRestart;
    // The views keep their scroll position and their selection for an identical array.
    if (JSON.stringify(replacement.rows) === JSON.stringify(shownScreen.rows)) replacement.rows = shownScreen.rows;
    this.deleteScreen(shownScreen);
    this.#screens.add(replacement);
    this.#shownScreens.add(replacement);
  }

  /**
   * Returns the cached screen for position, or a new one.
   * @param {import("./address.js").Position} position
   */
  getScreen(position) {
    const screen = this.findScreen(position.page_token) ?? this.createScreen(position);
    this.#screens.delete(screen);
    this.#screens.add(screen);
    if (this.#screens.size > CACHED_SCREEN_COUNT) this.deleteScreen([...this.#screens][0]);
    return screen;
  }

  /**
   * Returns the screen to show for position, which is new if the cached one is stale, and stops all others.
   * @param {import("./address.js").Position} position
   * @param {Screen | undefined} current It is never stale, since only its open row changes.
   */
  activateScreen(position, current) {
    const cached = this.findScreen(position.page_token);
    if (cached !== current && !this.hasFreshScreen(position.page_token)) this.deleteScreen(cached);
    const screen = this.getScreen(position);
    this.#shownScreens.add(screen);
    for (const other of this.#screens) if (other !== screen) other.stop();
    return screen;
  }

  /** @param {string | undefined} token */
  hasFreshScreen(token) {
    const screen = this.findScreen(token);
    if (!screen?.lastPage) return screen !== undefined;
    if (screen.status !== "done") return false;
    const age = Date.now() - screen.responseTime;
    if (this.#shownScreens.has(screen)) return !screen.isLast && age <= MAX_SCREEN_AGE_MILLISECONDS;
    const isVolatile = screen.isLast || screen.listOutages().length > 0;
    return age <= (isVolatile ? MAX_VOLATILE_AGE_MILLISECONDS : MAX_SCREEN_AGE_MILLISECONDS);
  }

  /** @param {Screen | undefined} screen */
  deleteScreen(screen) {
    screen?.stop();
    if (screen) this.#screens.delete(screen);
  }

  clear() {
    for (const screen of this.#screens) this.deleteScreen(screen);
  }
}
