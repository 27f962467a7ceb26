import { SCREEN_ROW_COUNT } from "../screen.js";
import { AUTOMATIC_COUNT_MILLISECONDS } from "../search-count.js";
import { listSourceNames } from "../source-failures.js";
import { Check, MAX_FOUND_ROW_COUNT } from "./check.js";

/** @typedef {import("./review.js").Review} Review */

/** Runs the checks of the current walk, and pages through the rows that they find. */
export class CheckSession {
  /** @type {Check | undefined} */
  check;
  /** False for the check that starts by itself on the last page. Only that page reports on it. */
  isRequested = false;
  /** @type {Api.Row[][]} The found rows that were shown. */
  listedPages = [];
  /** @type {number | undefined} Set while an element of listedPages replaces the rows of the screen. */
  pageIndex;

  /**
   * The rows of the last element of listedPages, until the user leaves that page. Only then does the ledger get them, so
   * that a reload or another search loses none.
   * @type {import("./pass.js").FoundRow[]}
   */
  #unconfirmedRows = [];
  /** @type {Review | undefined} */
  #review;
  /** @type {Api.SearchRequest | undefined} */
  #request;
  /** @type {Api.Counts | undefined} The count that the last automatic check followed. */
  #checkedCounts;
  #mayRunAutomatically = true;
  #isOnLastPage = false;
  #visitId = 0;
  /** @type {string | undefined} */
  #openRow;
  /** True while the user is still where they asked for the check. */
  #listsWhenFinished = false;
  #isRestoring = false;
  #client;
  #onChange;

  /**
   * @param {import("./check.js").CheckClient} client
   * @param {() => void} onChange
   */
  constructor(client, onChange) {
    this.#client = client;
    this.#onChange = onChange;
  }

  get isBusy() {
    return this.#isRestoring || this.check?.status === "running";
  }

  /** The check that the user is told about. */
  get reportedCheck() {
    return this.isRequested || this.#isOnLastPage || this.listedRows ? this.check : undefined;
  }

  /** True while an automatic check runs that the user has not had to continue. */
  get isUnattended() {
    return !this.isRequested && this.#mayRunAutomatically;
  }

  get listedRows() {
    return this.pageIndex === undefined ? undefined : this.listedPages[this.pageIndex];
  }

  /** The number of rows that check has found so far, listed or not. */
  countFoundRows() {
    return this.listedPages.reduce((sum, rows) => sum + rows.length, this.#listUnlistedRows().length);
  }

  #listUnlistedRows() {
    return this.check?.listFoundRows().filter((found) => !this.#unconfirmedRows.includes(found)) ?? [];
  }

  /** Records the listed rows as seen, if they are on screen. */
  #confirmListedRows() {
    if (this.pageIndex === this.listedPages.length - 1) this.check?.recordRows(this.#unconfirmedRows.splice(0));
  }

  /**
   * @param {import("../pager.js").Pager} pager
   * @param {Review | undefined} review
   * @param {Api.SearchRequest | undefined} request The search of the current walk, once that is known.
   */
  followPager({ visitId, openRow }, review, request) {
    if (visitId !== this.#visitId)
      [this.#visitId, this.pageIndex, this.#listsWhenFinished] = [visitId, undefined, false];
    if (openRow && openRow !== this.#openRow) this.#listsWhenFinished = false;
    [this.#request, this.#openRow] = [request, openRow];
    if (review === this.#review) return;
    this.#review = review;
    this.#setCheck(undefined, false);
    this.#checkedCounts = undefined;
    if (review && request) void this.#restoreCheck(this.#createCheck(review, request, true));
  }

  /**
   * Deletions can hide arrivals from the comparison with the count. So the last page checks once for each count that
   * shows no arrival.
   * @param {import("../screen.js").Screen | undefined} screen
   * @param {import("../search-count.js").SearchCount} count
   */
  followCount(screen, { status, isCurrent, rowSurplus, counts }) {
    const lastPage = status === "done" && isCurrent && rowSurplus >= 0 ? getCheckablePage(screen) : undefined;
    this.#isOnLastPage = Boolean(lastPage);
    if (this.isRequested || this.listedRows || this.#isRestoring) return;
    if (!lastPage) return this.check?.pause();
    if (counts !== this.#checkedCounts) this.#prepareAutomaticCheck(lastPage, counts);
    if (this.check?.status === "paused" && this.#mayRunAutomatically) this.#runAutomatically(this.check);
  }

  /** Starts a check from the first row. */
  start() {
    if (!this.#review || !this.#request) return;
    this.#confirmListedRows();
    const check = this.#createCheck(this.#review, this.#request, true);
    this.#setCheck(check, true);
    this.resume();
  }

  /** @param {Parameters<Check["run"]>[0]} [changes] */
  resume(changes) {
    this.#mayRunAutomatically = false;
    this.#listsWhenFinished = this.isRequested && !this.listedRows;
    void this.check?.run(changes);
  }

  pause() {
    this.#mayRunAutomatically = false;
    this.check?.pause();
  }

  discard() {
    this.#confirmListedRows();
    this.check?.discard();
    this.#setCheck(undefined, false);
    this.#onChange();
  }

  /** @param {1 | -1} step */
  canMove(step) {
    const index = (this.pageIndex ?? -1) + step;
    return index >= 0 && (index < this.listedPages.length || this.#listUnlistedRows().length > 0);
  }

  /**
   * Shows the next or the previous page of the found rows. From the results, the next page is the first.
   * @param {1 | -1} step
   */
  move(step) {
    if (!this.canMove(step) || !this.check) return;
    this.#confirmListedRows();
    [this.pageIndex, this.#listsWhenFinished] = [(this.pageIndex ?? -1) + step, false];
    if (this.pageIndex === this.listedPages.length) {
      this.#unconfirmedRows = this.#listUnlistedRows().slice(0, SCREEN_ROW_COUNT);
      this.listedPages.push(this.#unconfirmedRows.map(({ row }) => row));
    }
    const hasCapacity = this.check.listFoundRows().length <= MAX_FOUND_ROW_COUNT / 2;
    if (this.check.status === "full" && hasCapacity) this.resume();
    this.#onChange();
  }

  closeList() {
    this.#confirmListedRows();
    this.pageIndex = undefined;
    this.#onChange();
  }

  /**
   * @param {Review} review
   * @param {Api.SearchRequest} request
   * @param {boolean} isResumable
   */
  #createCheck(review, request, isResumable) {
    const onChange = () => queueMicrotask(() => check === this.check && this.#handleCheckChange(check));
    const check = new Check({ review, request, isResumable, client: this.#client, onChange });
    return check;
  }

  /** @param {Check} check */
  #handleCheckChange({ status }) {
    if (status === "failed") this.#mayRunAutomatically = false;
    if (this.#listsWhenFinished && (status === "done" || status === "full")) {
      this.#listsWhenFinished = false;
      this.move(1);
    }
    this.#onChange();
  }

  /**
   * @param {Check | undefined} check
   * @param {boolean} isRequested
   */
  #setCheck(check, isRequested) {
    this.check?.pause();
    [this.check, this.isRequested, this.#isRestoring, this.#mayRunAutomatically] = [check, isRequested, false, true];
    [this.listedPages, this.pageIndex, this.#unconfirmedRows] = [[], undefined, []];
  }

  /** @param {Check} check */
  async #restoreCheck(check) {
    [this.check, this.#isRestoring] = [check, true];
    const isRestored = await check.restore();
    if (check !== this.check) return;
    this.#setCheck(isRestored ? check : undefined, isRestored);
    this.#onChange();
  }

  /**
   * @param {Api.PageInfo} lastPage
   * @param {Api.Counts | undefined} counts
   */
  #prepareAutomaticCheck({ unavailable_sources }, counts) {
    if (!this.#review) return;
    const droppedNames = listSourceNames(unavailable_sources);
    const sources = Object.keys(counts?.counts_by_source ?? {}).filter((name) => !droppedNames.includes(name));
    this.#checkedCounts = counts;
    this.#setCheck(this.#createCheck(this.#review, { ...this.#request, sources }, false), false);
  }

  /** @param {Check} check */
  #runAutomatically(check) {
    const timer = setTimeout(() => check === this.check && this.pause(), AUTOMATIC_COUNT_MILLISECONDS);
    void check.run().finally(() => clearTimeout(timer));
  }
}

/**
 * Returns the last page of the walk if screen has it. The screen of a query has just read the search from its start,
 * and a walk from a date has left out the rows before it on purpose.
 * @param {import("../screen.js").Screen | undefined} screen
 */
function getCheckablePage(screen) {
  return screen?.isLast && !screen.initialRequest.query && !screen.lastPage?.start_time ? screen.lastPage : undefined;
}
