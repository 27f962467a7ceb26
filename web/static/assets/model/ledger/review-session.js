import { getProblem } from "../client.js";
import { getOwnerId, loadLegacyUserIds } from "../storage-owner.js";
import { FLAG_SEEN_IN_WALK } from "./identity.js";
import { formatVisitKey, PageVisit } from "./page-visit.js";
import { Review } from "./review.js";

/**
 * @typedef {import("../pager.js").Pager} Pager
 * @typedef {import("./page-visit.js").VisitContext} VisitContext
 */

/** Connects the pager to the review of its walk: it records the rows on screen, drops repeats and marks new rows. */
export class ReviewSession {
  /** @type {Review | undefined} Set once the query, the user and the stored rows are known. */
  review;
  isOpening = false;
  /** The repeats on the screens that were passed on the way to the current one, because they had no other rows. */
  skippedRowCount = 0;

  /** @type {Review | undefined} The review that was opened last. Without a store, nothing else has its rows. */
  #lastReview;
  /** True if the review had rows before the walk. */
  #hasEarlierRows = false;
  /** @type {Api.SourceInfo[]} */
  #sources = [];
  #walkId = 0;
  #visitId = 0;
  #visit = new PageVisit();
  /** @type {Map<PageVisit, Api.Row[]>} The rows that were shown while review was not set. */
  #pendingVisits = new Map();
  /** @type {Set<string>} */
  #reconfiguredNames = new Set();
  /** @type {Set<string>} The rows that were marked as new. They stay so for the rest of the walk. */
  #newRowKeys = new Set();
  /** The value of skippedRowCount for the next visit. */
  #carriedRowCount = 0;
  #pager;
  #store;
  #client;
  #onChange;

  /**
   * @param {Pager} pager
   * @param {import("./review.js").LogStore} store
   * @param {Pick<import("./check.js").CheckClient, "fetchSession">} client
   * @param {() => void} onChange
   */
  constructor(pager, store, client, onChange) {
    this.#pager = pager;
    this.#store = store;
    this.#client = client;
    this.#onChange = onChange;
  }

  /**
   * Opens the review of the current walk, unless it is open.
   * @param {string} query As the server has understood it.
   * @param {Api.SourceInfo[]} sources
   */
  async open(query, sources) {
    this.#sources = sources;
    if (this.review || this.isOpening) return this.review?.setSources(sources);
    const walkId = this.#walkId;
    this.isOpening = true;
    // Another user may have signed in through another tab.
    const session = await this.#client.fetchSession().catch(getProblem);
    const review = "user_id" in session ? await this.#loadReview(session, query) : undefined;
    if (walkId !== this.#walkId) return;
    [this.review, this.isOpening] = [review, false];
    review?.setSources(this.#sources);
    review?.ledger.clearFlags(FLAG_SEEN_IN_WALK);
    this.#hasEarlierRows = Boolean(review?.ledger.entryCount);
    this.#onChange();
  }

  /** Leaves the review of a user who is no longer signed in. */
  closeReview() {
    [this.review, this.#visit] = [undefined, new PageVisit()];
    this.#newRowKeys.clear();
    this.#onChange();
  }

  /** Follows the pager to its walk and its screen. */
  followPager() {
    const { walkId, visitId, screen } = this.#pager;
    if (walkId !== this.#walkId) {
      [this.#walkId, this.review, this.isOpening] = [walkId, undefined, false];
      this.#pendingVisits.clear();
      this.#reconfiguredNames.clear();
      this.#newRowKeys.clear();
    }
    if (visitId !== this.#visitId) {
      [this.#visitId, this.#visit] = [visitId, new PageVisit()];
      [this.skippedRowCount, this.#carriedRowCount] = [this.#carriedRowCount, 0];
    }
    const failures = [...(screen?.problem?.sources ?? []), ...(screen?.listUnavailableSources() ?? [])];
    for (const { source, code } of failures) if (code === "source_reconfigured") this.#reconfiguredNames.add(source);
  }

  /** Records the rows of the current screen, which the caller is about to show. */
  recordScreen() {
    const [{ review }, pager] = [this, this.#pager];
    const rows = pager.screen?.isSearch ? pager.screen.rows : [];
    if (!review) return void this.#pendingVisits.set(this.#visit, [...rows]);
    for (const name of this.#reconfiguredNames) review.ledger.markRescoped(name);
    const { isFirstVisit, continuesEarlierWalk } = pager;
    /** @type {VisitContext} */
    const context = { isFirstVisit, continuesEarlierWalk, isDisplacedRow: (row) => pager.isDisplacedRow(row) };
    for (const [visit, shownRows] of this.#pendingVisits) {
      if (visit !== this.#visit) visit.recordRows(review, shownRows, { ...context, isFirstVisit: false });
    }
    this.#pendingVisits.clear();
    this.#visit.recordRows(review, rows, context);
    if (this.#isScreenSkipped) queueMicrotask(() => this.#skipScreen());
  }

  /** @param {Api.Row} row A row of the current screen. */
  isDroppedRow(row) {
    return this.#visit.getStatus(row) === "dropped";
  }

  /** @param {Api.Row} row A row of the current screen. */
  hasRepeatedId(row) {
    return this.#visit.getStatus(row) === "changed";
  }

  countDroppedRows() {
    return this.#pager.screen?.rows.filter((row) => this.isDroppedRow(row)).length ?? 0;
  }

  revealRepeats() {
    this.#visit.revealRepeats();
    this.#onChange();
  }

  /** Lists the rows that the review had not shown, unless that is so of the whole screen because Next or a date has led there. */
  listNewRows() {
    const { screen, isReachedForward } = this.#pager;
    if (!screen) return [];
    const isRevisit =
      !isReachedForward && !screen.lastPage?.start_time && (this.#hasEarlierRows || screen.rowOffset < 0);
    const hasKnownRow = screen.rows.some((row) => this.#visit.getStatus(row) === "known");
    const isMarked = hasKnownRow || isRevisit;
    for (const row of isMarked ? screen.rows : []) {
      if (this.#visit.getStatus(row) === "unknown") this.#newRowKeys.add(formatVisitKey(row));
    }
    return screen.rows.filter((row) => this.#newRowKeys.has(formatVisitKey(row)));
  }

  /** Forgets the rows of the review, other than those on screen. */
  async resetReview() {
    await this.review?.reset();
    [this.#visit, this.#hasEarlierRows] = [new PageVisit(), false];
    this.#onChange();
  }

  get #isScreenSkipped() {
    const { screen } = this.#pager;
    return Boolean(screen?.nextToken && screen.rows.length > 0) && this.countDroppedRows() === screen?.rows.length;
  }

  #skipScreen() {
    if (!this.#isScreenSkipped) return;
    this.#carriedRowCount = this.skippedRowCount + this.countDroppedRows();
    this.#pager.skipScreen();
  }

  /**
   * @param {Api.Session} session
   * @param {string} query
   */
  async #loadReview(session, query) {
    const created = new Review(this.#store, getOwnerId(session), query);
    const review = this.#lastReview?.logName === created.logName ? this.#lastReview : (this.#lastReview = created);
    await review.synchronize();
    await review.adoptLegacyLogs(await loadLegacyUserIds(this.#store, session), query);
    return review;
  }
}
