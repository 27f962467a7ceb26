import { ChangeTracker } from "./change-tracker.js";
import { getRowNumber } from "./format.js";
import { Revalidation } from "./revalidation.js";
import { computeRowKey } from "./row-digest.js";
import { ScreenCache } from "./screen-cache.js";

/**
 * @typedef {import("./screen.js").Screen} Screen
 * @typedef {import("./address.js").Position} Position
 *
 * @typedef {object} Move How a screen was reached from an adjacent one.
 * @property {Api.Row[]} [laterRows] The rows of the screen that Previous has left.
 * @property {Pager["backwardMove"]} [backwardMove]
 * @property {boolean} [isReachedForward]
 * @property {boolean} [isFirstVisit]
 * @property {boolean} [replacesEntry]
 *
 * @typedef {object} PagerOptions
 * @property {import("./screen.js").FetchPage} fetchPage
 * @property {Pick<import("./address.js").Address, "readPosition" | "pushPosition" | "replacePosition">} address
 * @property {import("./previous-token-store.js").PreviousTokenStore} previousTokens
 * @property {import("./read-page-store.js").ReadPageStore} readPages
 * @property {() => void} onChange Called when the current screen is replaced or changes.
 */

/** History entries outlast a reload, so a counter would repeat their ids. */
function createWalkId() {
  return Math.random();
}

/** Moves between screens, and keeps the address, the stores and the prefetched screen consistent. */
export class Pager {
  /** @type {Screen | undefined} */
  screen;
  /** @type {Position | undefined} The bookmark of screen, once it has a token. */
  position;
  /** Shared by screens that were reached from each other, and that therefore have the same query. */
  walkId = 0;
  /** True while screen is the one with which the walk was opened. */
  isFirstScreen = false;
  /** Changes whenever the user moves to another screen. A revalidation keeps it. */
  visitId = 0;
  /** True if Next has led to screen. */
  isReachedForward = false;
  /** True if Next or a restart has led to rows that the walk had not reached. Only such a screen may drop repeats. */
  isFirstVisit = false;
  /** True if the walk was opened from a bookmark or by a reload. */
  continuesEarlierWalk = false;
  /** @type {Set<string>} The sources that any page of the walk has listed as unverified since it was opened. */
  unverifiedNames = new Set();
  /** @type {string | undefined} The key of the row in the detail pane. */
  openRow;
  /** @type {number | undefined} Set if screen has other rows than were read: the first row number to review. */
  reviewRow;
  /** The moves that wait for a token: forward if positive, backward if negative. */
  pendingStepCount = 0;
  /** @type {{rowOffset: number, stepCount: number} | undefined} The last screen with rows that Previous has left, and how often. */
  backwardMove;
  /** True after an attempt to go back from a screen whose predecessor is unknown. */
  isPreviousUnknown = false;
  /** @type {Revalidation | undefined} Set while screen has rows that were received before it became current. */
  revalidation;

  /** @type {Api.Row[]} The rows of the screen that Previous has just left. */
  #laterRows = [];
  /** @type {import("./previous-token-store.js").PreviousPage | undefined} From where this browser came to screen. */
  #storedPrevious;
  #isLoadingPrevious = false;
  #previousLookupId = 0;
  #changeTracker;
  #cache;
  #options;

  /** @param {PagerOptions} options */
  constructor(options) {
    this.#options = options;
    this.#changeTracker = new ChangeTracker(options.readPages);
    this.#cache = new ScreenCache(options.fetchPage, (screen) => this.#handleScreenChange(screen));
  }

  /** The number of rows that screen shares with the screen that Previous has just left. */
  get overlapRowCount() {
    const rows = this.screen?.rows ?? [];
    return this.#laterRows.filter(
      ({ source, id, may_repeat }) => !may_repeat && rows.some((row) => row.source === source && row.id === id),
    ).length;
  }

  /**
   * The token of the screen before screen. Once rows have changed, a stored token no longer ends where screen starts,
   * so the server's token comes first unless the rows that were read are still in memory and screen has not changed.
   */
  get previousToken() {
    const storedToken = this.#storedPrevious?.page_token;
    if (!this.reviewRow && this.#cache.hasFreshScreen(storedToken)) return storedToken;
    const isKnown = !this.#isLoadingPrevious && !this.screen?.isSeekingStart && !this.screen?.isAtStart;
    return isKnown ? (this.screen?.previousToken ?? storedToken) : undefined;
  }

  /**
   * Reports whether row was on an earlier screen before that changed.
   * @param {Api.Row} row A row of screen.
   */
  isDisplacedRow(row) {
    return this.#options.readPages.getDisplacedOffset(this.walkId, computeRowKey(row)) < (this.screen?.rowOffset ?? 0);
  }

  /** Shows the screen that the address names: on page load, Back and Forward, and after a link or a pasted address. */
  restoreFromAddress() {
    const position = this.#options.address.readPosition();
    const isReopened = position?.page_token === this.screen?.bookmark && position?.openRow === this.openRow;
    this.pendingStepCount = 0;
    this.#showScreen(position, (!isReopened && position?.walkId) || createWalkId());
  }

  /**
   * Starts a new walk at a query or a bookmark. It shows nothing that was loaded before.
   * @param {Position} position
   */
  open(position) {
    const { address } = this.#options;
    const entry = { ...position, walkId: createWalkId() };
    // A query that never got a token is not worth a history entry.
    if (this.screen?.initialRequest.query && !this.screen.bookmark) address.replacePosition(entry);
    else address.pushPosition(entry);
    this.pendingStepCount = 0;
    this.#showScreen(position, entry.walkId);
  }

  /**
   * Moves to the next (1) or the previous (-1) screen, as soon as its token is known.
   * @param {1 | -1} step
   */
  move(step) {
    this.pendingStepCount += step;
    this.#publish();
  }

  /** Moves to the next screen in place of the current history entry. */
  skipScreen() {
    if (this.screen?.nextToken) this.#showNext(this.screen, this.screen.nextToken, undefined, true);
  }

  /**
   * Opens or closes the detail pane, each as a history entry. A move between rows replaces the entry.
   * @param {string | undefined} rowKey
   */
  setOpenRow(rowKey) {
    if (this.position && !rowKey !== !this.openRow) {
      this.#options.address.pushPosition({ ...this.position, openRow: rowKey, walkId: this.walkId });
    }
    this.openRow = rowKey;
    this.#publish();
  }

  /**
   * Reads the named sources again from their start, after the rows that are shown.
   * @param {string[]} sourceNames
   */
  restartSources(sourceNames) {
    this.isFirstVisit = true;
    if (!this.screen?.nextToken) return this.screen?.restartSources(sourceNames);
    this.#cache.deleteScreen(this.#cache.findScreen(this.screen.nextToken));
    this.#showNext(this.screen, this.screen.nextToken, { restart_sources: sourceNames });
  }

  /**
   * Replaces the first page, whose token reads backward, with one that reads forward and passes over failures. The walk
   * keeps its id, so that the rows are compared with those that were read.
   * @param {Api.SearchRequest} request The search of the walk.
   */
  readFirstPageForward(request) {
    const position = { ...request, allow_incomplete: true, digest: this.position?.digest, walkId: this.walkId };
    this.#options.address.replacePosition(position);
    this.#showScreen(position, this.walkId);
  }

  /** Takes one pending step if its token is known, and discards the steps if it will not become known. */
  #takePendingStep() {
    const { screen, previousToken, pendingStepCount } = this;
    if (pendingStepCount > 0 && screen?.nextToken) {
      this.pendingStepCount--;
      this.#showNext(screen, screen.nextToken);
      return true;
    }
    if (pendingStepCount < 0 && previousToken) {
      this.pendingStepCount++;
      this.#showPrevious(previousToken);
      return true;
    }
    const isWaiting =
      pendingStepCount > 0 ? screen?.status === "loading" : this.#isLoadingPrevious || screen?.isSeekingStart;
    if (isWaiting) return false;
    this.isPreviousUnknown ||= pendingStepCount < 0 && screen?.hasEarlierRows === true;
    this.pendingStepCount = 0;
    return false;
  }

  /**
   * @param {Screen} screen
   * @param {string} nextToken
   * @param {Api.SearchRequest} [overrides]
   */
  #showNext(screen, nextToken, overrides, replacesEntry = false) {
    if (screen.bookmark) {
      const previous = { page_token: screen.bookmark, digest: this.position?.digest };
      this.#options.previousTokens.setPrevious(nextToken, previous);
    }
    const outages = screen.listOutages().map(({ source }) => source);
    const endOffset = screen.rowOffset + screen.rows.length;
    const isUnread = this.#options.readPages.findUnreadOffset(this.walkId, endOffset) === endOffset;
    const move = { isReachedForward: true, isFirstVisit: isUnread || Boolean(overrides), replacesEntry };
    this.#showAdjacentScreen({ ...this.#buildNextPosition(screen, nextToken), outages, ...overrides }, undefined, move);
  }

  /** @param {string} previousToken */
  #showPrevious(previousToken) {
    const target = { page_token: previousToken, ...(this.screen?.followsFirstPage && { isFirstPage: true }) };
    const origin = this.screen?.lastPage ? { rowOffset: this.screen.rowOffset, stepCount: 0 } : this.backwardMove;
    const backwardMove = origin && { ...origin, stepCount: origin.stepCount + 1 };
    this.#showAdjacentScreen(target, this.#storedPrevious?.digest, { laterRows: this.screen?.rows, backwardMove });
  }

  /**
   * Repeats the drops that the user has made on the next screen, which nextToken does not record.
   * @param {Screen} screen
   * @param {string} nextToken
   */
  #buildNextPosition({ rowOffset, rows, lastPage, allowIncomplete }, nextToken) {
    const names = this.#options.readPages
      .listDroppedNames(this.walkId, rowOffset + rows.length)
      .filter(
        (name) => !lastPage?.unavailable_sources.some(({ source, code }) => source === name && code === "dropped"),
      );
    return {
      page_token: nextToken,
      allow_incomplete: allowIncomplete,
      ...(names.length > 0 && { drop_sources: names }),
    };
  }

  /**
   * @param {Position & {page_token: string}} target
   * @param {string} [digest] The rows that were read there, unless this tab has read the token since.
   * @param {Move} [move]
   */
  #showAdjacentScreen(target, digest, move) {
    const { address, readPages } = this.#options;
    const readPage = target.restart_sources ? {} : readPages.getPage(target.page_token);
    const position = { digest, ...readPage, allow_incomplete: this.screen?.allowIncomplete, ...target };
    address[move?.replacesEntry ? "replacePosition" : "pushPosition"]({ ...position, walkId: this.walkId });
    this.#showScreen(position, this.walkId, move);
  }

  /**
   * @param {Position | undefined} position
   * @param {number} walkId
   * @param {Move} [move]
   */
  #showScreen(position, walkId, move) {
    const shownScreen = this.screen;
    const isNewWalk = walkId !== this.walkId;
    // Nothing is current while screens stop and start, so that they do not write to the new address.
    this.screen = undefined;
    if (isNewWalk) {
      this.#cache.clear();
      this.unverifiedNames.clear();
      this.continuesEarlierWalk = Boolean(position?.page_token);
    }
    const screen = position && this.#cache.activateScreen(position, shownScreen);
    if (screen !== shownScreen) {
      this.#startVisit(move);
      this.#resetRevalidation(screen, position?.page_token);
    }
    if (screen) {
      screen.earlierOutages = position.outages ?? [];
      if (position.allow_incomplete) screen.passOverFailures();
      else screen.load();
    }

    this.screen = screen;
    this.walkId = walkId;
    this.isFirstScreen = isNewWalk || (this.isFirstScreen && screen === shownScreen);
    this.openRow = position?.openRow;
    this.reviewRow = undefined;
    this.isPreviousUnknown = false;
    this.#changeTracker.startScreen(this.walkId, position);
    void this.#findPreviousToken(position?.page_token);
    this.#publish();
  }

  /** @param {Move} move */
  #startVisit({ laterRows = [], isReachedForward = false, isFirstVisit = false, backwardMove } = {}) {
    this.visitId++;
    this.backwardMove = backwardMove;
    [this.#laterRows, this.isReachedForward, this.isFirstVisit] = [laterRows, isReachedForward, isFirstVisit];
  }

  /**
   * @param {Screen | undefined} screen The screen that becomes current.
   * @param {string | undefined} token The token by which it was found.
   */
  #resetRevalidation(screen, token) {
    const obsolete = this.revalidation;
    this.revalidation = undefined;
    obsolete?.stop();
    if (!screen?.lastPage) return;
    this.revalidation = new Revalidation(screen, () => {
      const names = this.#options.readPages.listDroppedNames(this.walkId, screen.rowOffset);
      return this.#cache.createScreen({
        page_token: screen.hasRestart || screen.isBackward ? screen.bookmark : token,
        allow_incomplete: screen.allowIncomplete,
        ...(names.length > 0 && { drop_sources: names }),
      });
    });
  }

  /** @param {Screen} screen */
  #handleScreenChange(screen) {
    const isReplacement = screen === this.revalidation?.replacement;
    if (!this.screen || (screen !== this.screen && !isReplacement)) return;
    this.revalidation?.updateEarlierOutages();
    if (isReplacement && this.revalidation?.isSuccessful) {
      this.#cache.replaceScreen(this.screen, screen);
      [this.screen, this.revalidation] = [screen, undefined];
    }
    this.#publish();
  }

  /** @param {string | undefined} token */
  async #findPreviousToken(token = "") {
    // A revalidation may replace screen during the lookup, so screen cannot identify it.
    const lookupId = ++this.#previousLookupId;
    const { previousTokens } = this.#options;
    this.#storedPrevious = previousTokens.getPrevious(token);
    this.#isLoadingPrevious = token !== "" && !this.#storedPrevious;
    if (!this.#isLoadingPrevious) return;
    await previousTokens.loadPrevious(token);
    if (lookupId !== this.#previousLookupId) return;
    this.#storedPrevious = previousTokens.getPrevious(token);
    this.#isLoadingPrevious = false;
    this.#publish();
  }

  #publish() {
    const { screen } = this;
    this.position = undefined;
    for (const name of screen?.lastPage?.unverified_sources ?? []) this.unverifiedNames.add(name);
    if (screen?.bookmark) this.#savePosition(screen, screen.bookmark);
    if (this.#takePendingStep()) return;
    if (screen?.nextToken) this.#prefetch(this.#buildNextPosition(screen, screen.nextToken));
    this.#options.onChange();
  }

  /**
   * @param {Screen} screen
   * @param {string} token
   */
  #savePosition(screen, token) {
    const { address, previousTokens, readPages } = this.#options;
    const { digest, changedRange, reviewRow } = this.#changeTracker.checkScreen(screen);
    // Pending steps must not pass the screen at which a review has to start.
    if (!this.reviewRow && reviewRow === getRowNumber(screen.rowOffset))
      this.pendingStepCount = Math.min(0, this.pendingStepCount);
    this.reviewRow = reviewRow;
    const outages = screen.earlierOutages;
    this.position = { page_token: token, allow_incomplete: screen.allowIncomplete, digest, outages, changedRange };
    if (screen.isBackwardFirstPage) this.position.isFirstPage = true;
    if (screen.droppedNames.length > 0) this.position.drop_sources = screen.droppedNames;
    for (const { source, code } of screen.lastPage?.unavailable_sources ?? []) {
      if (code === "dropped") readPages.addDrop(this.walkId, { source, rowOffset: screen.rowOffset });
    }
    address.replacePosition({ ...this.position, openRow: this.openRow, walkId: this.walkId });
    readPages.setPage(token, this.position);
    if (this.#storedPrevious) previousTokens.setPrevious(token, this.#storedPrevious);
  }

  /**
   * Sends one request for the next screen. A scan that the user may never look at must not spend
   * the sources' quota, so the rest waits for Next.
   * @param {Position} position
   */
  #prefetch(position) {
    const screen = this.#cache.getScreen(position);
    if (!screen.lastPage && !screen.problem) screen.load(1);
  }
}
