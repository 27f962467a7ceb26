import { FLAG_FIRST_SHOWN_MARKED, FLAG_SEEN_IN_WALK } from "./identity.js";

/**
 * @typedef {"known" | "unknown" | "dropped" | "changed"} RowStatus What the ledger said of a row before this visit
 *   recorded it. changed: it repeats an id with other fields, so it is an edit or another record.
 *
 * @typedef {object} VisitContext
 * @property {boolean} isFirstVisit True if Next or a restart has led to rows that this walk had not reached.
 * @property {boolean} continuesEarlierWalk True if the walk was opened from a bookmark.
 * @property {(row: Api.Row) => boolean} isDisplacedRow
 */

/** @param {Api.Row} row */
export function formatVisitKey({ source, id, fields, may_repeat }) {
  return JSON.stringify([source, id, fields.uid_validity, may_repeat === true]);
}

/** @param {Api.Row} row */
function formatVersionKey(row) {
  return formatVisitKey(row) + JSON.stringify(row.fields);
}

/** One stay on a screen. It decides once for each row whether to show it, and records those that it shows. */
export class PageVisit {
  /** @type {Map<string, RowStatus>} A revalidation replaces the row objects, and must not change a decision. */
  #statuses = new Map();
  /** @type {Set<string>} Another row with the id of a dropped one may follow on the screen. */
  #droppedVersions = new Set();
  #hasRevealedRepeats = false;

  /** @param {Api.Row} row */
  getStatus(row) {
    const status = this.#statuses.get(formatVisitKey(row));
    if (status !== "dropped") return status;
    if (!this.#droppedVersions.has(formatVersionKey(row))) return "changed";
    return this.#hasRevealedRepeats ? "known" : status;
  }

  revealRepeats() {
    this.#hasRevealedRepeats = true;
  }

  /**
   * @param {import("./review.js").Review} review
   * @param {Api.Row[]} rows
   * @param {VisitContext} context
   */
  recordRows(review, rows, context) {
    const undecided = rows.filter((row) => !this.getStatus(row));
    // A row and its marked repeat can share a screen.
    for (const isMarked of [false, true]) {
      const shownRows = [];
      for (const row of undecided.filter(({ may_repeat = false }) => may_repeat === isMarked)) {
        const identity = review.ledger.identifyRow(row);
        const status = decideStatus(row, review.ledger.getFlags(identity), context);
        this.#statuses.set(formatVisitKey(row), status);
        if (status !== "dropped") shownRows.push({ ...identity, row });
        else if (review.ledger.hasVersion(identity)) this.#droppedVersions.add(formatVersionKey(row));
      }
      review.recordRows(shownRows);
    }
  }
}

/**
 * A walk from a query drops only what it has shown itself, since the user may want to read the search again.
 * @param {Api.Row} row
 * @param {number | undefined} flags Those of row in the ledger.
 * @param {VisitContext} context
 * @returns {RowStatus}
 */
function decideStatus(row, flags, { isFirstVisit, continuesEarlierWalk, isDisplacedRow }) {
  if (flags === undefined) return "unknown";
  // The earlier page of a displaced row no longer has it.
  if (!isFirstVisit || isDisplacedRow(row)) return "known";
  const isEarlierRepeat = continuesEarlierWalk && row.may_repeat && !(flags & FLAG_FIRST_SHOWN_MARKED);
  return flags & FLAG_SEEN_IN_WALK || isEarlierRepeat ? "dropped" : "known";
}
