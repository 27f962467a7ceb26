import { getRowNumber } from "./format.js";
import { compareDigest, computeDigest } from "./row-digest.js";

/**
 * Notices that a screen no longer has the rows that it had when it was read. That happens when a source that
 * was passed over has recovered, or when records have changed. The rows before such a screen are unaffected,
 * so a review from its first row misses nothing.
 */
export class ChangeTracker {
  /** @type {string | undefined} The digest that the current screen has not been compared with yet. */
  #expectedDigest;
  #walkId = 0;
  /** The row offset at the end of the furthest screen shown. */
  #readRowCount = -Infinity;
  /** The row offsets that were read and may now hold other rows; end is exclusive. */
  #changedRange = { start: Infinity, end: 0 };

  /**
   * Starts to track the screen that has become current.
   * @param {number} walkId
   * @param {string | undefined} expectedDigest
   */
  startScreen(walkId, expectedDigest) {
    this.#expectedDigest = expectedDigest;
    if (walkId === this.#walkId) return;
    this.#walkId = walkId;
    this.#readRowCount = -Infinity;
    this.#changedRange = { start: Infinity, end: 0 };
  }

  /**
   * Compares screen as soon as it has enough rows. The result's digest is the one to keep for the screen, and
   * reviewRow the 1-based number of the first row to review, if the screen is affected by a change.
   * @param {import("./screen.js").Screen} screen
   */
  checkScreen({ rows, rowOffset, status, lastPage }) {
    const comparison = this.#expectedDigest && compareDigest(this.#expectedDigest, rows, status === "done");
    if (comparison !== "undecided") this.#expectedDigest = undefined;
    this.#readRowCount = Math.max(this.#readRowCount, rowOffset + Math.max(1, rows.length));
    if (comparison === "changed") {
      this.#changedRange = { start: Math.min(this.#changedRange.start, rowOffset), end: this.#readRowCount };
    }
    const { start, end } = this.#changedRange;
    const isAffected = lastPage && start < rowOffset + Math.max(1, rows.length) && rowOffset < end;
    return {
      digest: this.#expectedDigest ?? computeDigest(rows),
      reviewRow: isAffected ? getRowNumber(start) : undefined,
    };
  }
}
