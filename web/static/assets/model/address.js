/**
 * @typedef {{source: string, id: string, uid_validity?: number}} RecordReference
 *
 * @typedef {object} ViewState
 * @property {string} [digest] Identifies the rows that the screen showed when it was last read.
 * @property {string[]} [outages] The sources that failed before the screen and had not answered since.
 * @property {import("./change-tracker.js").OffsetRange} [changedRange] The rows that were read and have changed since.
 * @property {string} [openRow] The key of the row in the detail pane.
 * @property {RecordReference} [record] Shows this one row instead of a search.
 * @property {boolean} [isFirstPage] The token reads the first page of the results backward.
 * @property {boolean} [isDamaged] The fragment names neither a token nor a record.
 * @property {number} [walkId] The walk that a history entry belongs to. A link or a pasted address has none.
 *
 * @typedef {Api.SearchRequest & ViewState} Position Everything that an address restores.
 */

const HISTORY_RETRY_MILLISECONDS = 250;
const DIGEST = /^\d+-[\da-f]{16}$/;
const OFFSET_RANGE = /^(-?\d+)_(-?\d+)$/;
/** A truncated value of these parameters looks valid, so it counts only if another parameter follows. */
const UNTERMINATED_PARAMETER = /&(?:outage|drop|changed)=[^&]*$/;
/** Sentence punctuation and brackets that a mail client or a chat takes for the end of a link. */
const TRAILING_PUNCTUATION = /[^\w-]+$/;

/** @param {RecordReference} record */
export function formatReferenceParameters({ source, id, uid_validity }) {
  return String(new URLSearchParams({ source, id, ...(uid_validity && { uid_validity: String(uid_validity) }) }));
}

/**
 * Returns the record of a link, unless its UIDVALIDITY is damaged: without that, the id may name another message.
 * @param {string} source
 * @param {string} id
 * @param {string | undefined} validityText
 * @returns {Position}
 */
function parseRecord(source, id, validityText) {
  if (validityText === undefined) return { record: { source, id } };
  return /^[1-9]\d*$/.test(validityText)
    ? { record: { source, id, uid_validity: Number(validityText) } }
    : { isDamaged: true };
}

/**
 * Returns the URL fragment that opens position, or "" for a query. A query stays out of the URL, where
 * it would be readable in the browser's history; a token is encrypted.
 * @param {Position} position
 */
export function formatFragment(position) {
  const {
    page_token,
    allow_incomplete,
    drop_sources = [],
    digest,
    outages = [],
    changedRange,
    openRow,
    record,
  } = position;
  // The last parameter proves that the id before it is whole.
  if (record) return `#${formatReferenceParameters(record)}&view=record`;
  if (!page_token) return "";
  const parameters = new URLSearchParams({ page_token });
  if (allow_incomplete) parameters.set("allow_incomplete", "true");
  if (position.isFirstPage) parameters.set("first", "true");
  for (const name of outages) parameters.append("outage", name);
  for (const name of drop_sources) parameters.append("drop", name);
  if (changedRange) parameters.set("changed", `${changedRange.start}_${changedRange.end}`);
  if (digest) parameters.set("read", digest);
  if (openRow) parameters.set("row", openRow);
  if (UNTERMINATED_PARAMETER.test(String(parameters))) parameters.set("end", "1");
  return `#${parameters}`;
}

/**
 * The inverse of formatFragment. It tolerates the line breaks, escapes and punctuation that a link gains in a message.
 * @param {string} fragment
 * @returns {Position | undefined}
 */
export function parseFragment(fragment) {
  const text = fragment.replace(/^#/, "").replaceAll("&amp;", "&");
  if (!text) return undefined;
  const parameters = new URLSearchParams(text.replace(UNTERMINATED_PARAMETER, ""));
  /** @param {string} name */
  const readParameter = (name) => (parameters.get(name) ?? "").replace(/\s/g, "").replace(TRAILING_PUNCTUATION, "");
  const [source, id] = [parameters.get("source"), parameters.get("id")];
  if (source && id !== null && readParameter("view") === "record")
    return parseRecord(source, id, parameters.get("uid_validity")?.replace(/\s/g, ""));
  if (!readParameter("page_token")) return { isDamaged: true };
  /** @param {string} name */
  const readSourceNames = (name) => parameters.getAll(name).map((value) => value.replace(/\s/g, ""));
  const range = OFFSET_RANGE.exec(readParameter("changed"));
  return {
    page_token: readParameter("page_token"),
    allow_incomplete: readParameter("allow_incomplete") === "true",
    ...(readParameter("first") === "true" && { isFirstPage: true }),
    outages: readSourceNames("outage"),
    ...(parameters.has("drop") && { drop_sources: readSourceNames("drop") }),
    ...(range && { changedRange: { start: Number(range[1]), end: Number(range[2]) } }),
    digest: DIGEST.exec(readParameter("read"))?.[0],
    openRow: readParameter("row") || undefined,
  };
}

/** Keeps the position of the current screen in the browser's history entry. */
export class Address {
  #history;
  #location;
  /** @type {{isPush: boolean, entryKey: string, timer: ReturnType<typeof setTimeout>} | undefined} */
  #ignoredUpdate;

  /** @param {{history: History, location: Location}} window */
  constructor({ history, location }) {
    this.#history = history;
    this.#location = location;
  }

  /** @returns {Position | undefined} */
  readPosition() {
    const { state } = this.#history;
    const position = parseFragment(this.#location.hash);
    return position ? { ...position, walkId: state?.walkId } : (state ?? undefined);
  }

  /** @param {Position} position */
  pushPosition(position) {
    this.#updateHistory(position, true);
  }

  /** @param {Position} position */
  replacePosition(position) {
    this.#updateHistory(position, false);
  }

  /**
   * Chromium ignores the history updates above 200 in 10 s, which a held key can cause. The last such update is retried
   * until it takes effect, or the user moves to another entry.
   * @param {Position} position
   * @param {boolean} isPush
   */
  #updateHistory(position, isPush) {
    const [entryKey, expectedKey] = [this.#getEntryKey(), `${position.walkId}${formatFragment(position)}`];
    const ignoredUpdate = this.#ignoredUpdate;
    clearTimeout(ignoredUpdate?.timer);
    this.#ignoredUpdate = undefined;
    // A scan reports the same position with every response.
    if (!isPush && position.page_token && entryKey === expectedKey) return;
    isPush ||= ignoredUpdate?.entryKey === entryKey && ignoredUpdate.isPush;
    this.#history[isPush ? "pushState" : "replaceState"](...this.#buildEntry(position));
    if (entryKey === expectedKey || this.#getEntryKey() !== entryKey) return;
    const retryUpdate = () => this.#getEntryKey() === entryKey && this.#updateHistory(position, isPush);
    this.#ignoredUpdate = { isPush, entryKey, timer: setTimeout(retryUpdate, HISTORY_RETRY_MILLISECONDS) };
  }

  /** Identifies the current history entry. */
  #getEntryKey() {
    return `${this.#history.state?.walkId}${this.#location.hash}`;
  }

  /**
   * The entry's state holds a query until its first token exists.
   * @param {Position} position
   * @returns {Parameters<History["pushState"]>}
   */
  #buildEntry(position) {
    const fragment = formatFragment(position);
    return [fragment ? { walkId: position.walkId } : position, "", this.#location.pathname + fragment];
  }
}
