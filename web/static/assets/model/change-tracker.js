import { getRowNumber } from "./format.js";
import { compareDigest, computeDigest, computeRowKey } from "./row-digest.js";

/** @typedef {{start: number, end: number}} OffsetRange Row offsets; end is exclusive. */

/**
 * Notices that a screen no longer has the rows that it had when it was read. That happens when a source that
 * was passed over has recovered, or when records have changed. The rows before such a screen are unaffected,
 * so a review from its first row misses nothing.
 *
 * One row offset has many tokens, so the rows of a walk are compared by their offsets. A digest covers what was read
 * in another walk or another browser.
 */
export class ChangeTracker {
  /** @type {string | undefined} The digest that the current screen has not been compared with yet. */
  #expectedDigest;
  #walkId = 0;
  /** @type {OffsetRange | undefined} The row offsets that were read and may now hold other rows. */
  #changedRange;
  #readPages;

  /** @param {import("./read-page-store.js").ReadPageStore} readPages */
  constructor(readPages) {
    this.#readPages = readPages;
  }

  /**
   * Starts to track the screen that has become current.
   * @param {number} walkId
   * @param {Pick<import("./address.js").Position, "digest" | "changedRange">} position
   */
  startScreen(walkId, { digest, changedRange } = {}) {
    this.#expectedDigest = digest;
    if (walkId !== this.#walkId) this.#changedRange = undefined;
    this.#walkId = walkId;
    if (changedRange) this.#extendChangedRange(changedRange);
  }

  /**
   * Compares screen as soon as it has enough rows. The result's digest and changedRange are those to keep for the
   * screen, and reviewRow the 1-based number of the first row to review, if the screen is affected by a change.
   * @param {import("./screen.js").Screen} screen
   */
  checkScreen(screen) {
    const { rows, rowOffset, status, lastPage } = screen;
    const hasFirstRow = !screen.isBackward || status === "done";
    const endOffset = rowOffset + Math.max(1, rows.length);
    const hasOtherDigest = hasFirstRow && this.#checkDigest(screen);
    if (this.#replaceReadRows(screen) || hasOtherDigest) {
      this.#extendChangedRange({ start: rowOffset, end: this.#readPages.findUnreadOffset(this.#walkId, endOffset) });
    }
    const range = this.#changedRange;
    const changedRange = range && (!lastPage || rowOffset < range.end) ? range : undefined;
    const isAffected = lastPage && changedRange && changedRange.start < endOffset;
    return {
      digest: this.#expectedDigest ?? (hasFirstRow ? computeDigest(rows) : undefined),
      changedRange,
      reviewRow: isAffected ? getRowNumber(changedRange.start) : undefined,
    };
  }

  /**
   * Reports, at most once, that screen contradicts #expectedDigest.
   * @param {import("./screen.js").Screen} screen
   */
  #checkDigest({ rows, status }) {
    const isFinal = status === "done" || status === "blocked";
    const comparison = this.#expectedDigest && compareDigest(this.#expectedDigest, rows, isFinal);
    if (comparison !== "undecided") this.#expectedDigest = undefined;
    return comparison === "changed";
  }

  /**
   * Records the rows of screen, and reports whether other rows were read at their offsets, or any after the walk's end.
   * @param {import("./screen.js").Screen} screen
   */
  #replaceReadRows({ rows, rowOffset, isLast }) {
    const endOffset = rowOffset + rows.length;
    const hasOtherRows = this.#readPages.replaceRowKeys(this.#walkId, rowOffset, rows.map(computeRowKey));
    return hasOtherRows || (isLast && this.#readPages.findUnreadOffset(this.#walkId, endOffset) > endOffset);
  }

  /** @param {OffsetRange} range */
  #extendChangedRange(range) {
    const { start, end } = this.#changedRange ?? range;
    this.#changedRange = { start: Math.min(start, range.start), end: Math.max(end, range.end) };
  }
}
