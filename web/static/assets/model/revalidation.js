import { formatTime } from "./format.js";

/** @typedef {import("./screen.js").Screen} Screen */

/** Requests a screen again while its cached rows are shown, so that they never pass for the sources' current rows. */
export class Revalidation {
  /** @type {Screen | undefined} The screen that is read from the sources, once start was called. */
  replacement;
  #cachedScreen;
  #createScreen;

  /**
   * @param {Screen} cachedScreen
   * @param {() => Screen} createScreen Returns an unloaded screen at the position of cachedScreen.
   */
  constructor(cachedScreen, createScreen) {
    this.#cachedScreen = cachedScreen;
    this.#createScreen = createScreen;
  }

  get isPending() {
    return !this.replacement || this.replacement.status === "loading";
  }

  /** True once replacement has its rows, and lacks no source that the cached screen has. */
  get isSuccessful() {
    return ["done", "blocked"].includes(this.replacement?.status ?? "") && this.#listNewOutages().length === 0;
  }

  start() {
    this.stop();
    this.replacement = this.#createScreen();
    this.updateEarlierOutages();
    this.replacement.load();
  }

  /** Gives replacement the earlier outages of the cached screen, which may learn of a recovery at any time. */
  updateEarlierOutages() {
    if (!this.replacement) return;
    this.replacement.earlierOutages = this.#cachedScreen.earlierOutages.filter((name) => this.#isKnownOutage(name));
  }

  stop() {
    this.replacement?.stop();
  }

  /** @returns {import("./notices.js").Notice} */
  buildNotice() {
    const readTime = formatTime(new Date(this.#cachedScreen.responseTime).toISOString(), " UTC");
    const text = `These rows were read at ${readTime}, and may have changed since.`;
    if (this.isPending) return { id: "waiting", severity: "info", title: "Reading this page again", text, actions: [] };
    const problem = this.replacement?.problem;
    const failures = problem?.sources ?? this.#listNewOutages();
    return {
      id: "stale",
      severity: "warning",
      title: "This page could not be read again",
      text: problem && failures.length === 0 ? `${text} ${problem.detail}` : text,
      failures,
      actions: [
        ...(problem?.code === "unauthenticated" ? [/** @type {const} */ ({ kind: "sign_in", label: "Sign in" })] : []),
        { kind: "revalidate", label: "Retry" },
      ],
    };
  }

  #listNewOutages() {
    return this.replacement?.listOutages().filter(({ source }) => !this.#isKnownOutage(source)) ?? [];
  }

  /** @param {string} sourceName */
  #isKnownOutage(sourceName) {
    return this.#cachedScreen.listOutages().some(({ source }) => source === sourceName);
  }
}
