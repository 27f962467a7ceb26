import { formatTime } from "./format.js";

// Sources name their fields freely. For each role, the first of these names that a row has is used.
const TITLE_FIELDS = ["subject", "title", "summary", "short_description", "name", "filename", "path"];
const AUTHOR_FIELDS = ["from", "sender", "author", "reporter", "custodian", "owner", "assignee", "user"];
const BODY_FIELDS = ["text", "body", "description", "content", "message"];

/** The list looks for a match in this many UTF-16 units of a value, which bounds the cost of a huge row. */
const MAX_SEARCHED_LENGTH = 20_000;
const EXCERPT_LENGTH = 240;
/** The most text shown before the first match, so that the match is visible on one line. */
const LEADING_CONTEXT_LENGTH = 32;

/**
 * @typedef {import("./highlight.js").Range} Range
 * @typedef {import("./highlight.js").Highlighter} Highlighter
 *
 * @typedef {object} MarkedText
 * @property {string} text
 * @property {Range[]} ranges
 *
 * @typedef {object} FieldRoles The name of the field that plays each role in a row.
 * @property {string} [title]
 * @property {string} [author]
 * @property {string} [body]
 *
 * @typedef {object} RowSummary
 * @property {MarkedText} title
 * @property {MarkedText} author
 * @property {MarkedText} snippet
 * @property {string} time
 */

/**
 * Returns the scalars of a JSON value as one line of text.
 * @param {unknown} value
 * @returns {string}
 */
export function flattenValue(value) {
  if (value === null || value === undefined) return "";
  if (typeof value !== "object") return String(value);
  return Object.values(value).map(flattenValue).filter(Boolean).join(", ");
}

/**
 * @param {Api.Row} row
 * @returns {FieldRoles}
 */
export function assignFieldRoles({ fields }) {
  const names = Object.keys(fields);
  /** @param {string[]} candidates */
  const findField = (candidates) =>
    candidates
      .flatMap((candidate) => names.filter((name) => name.toLowerCase() === candidate))
      .find((name) => /\S/.test(flattenValue(fields[name])));
  return { title: findField(TITLE_FIELDS), author: findField(AUTHOR_FIELDS), body: findField(BODY_FIELDS) };
}

/**
 * Returns the first length UTF-16 units of text, or one fewer if that would split a surrogate pair.
 * @param {string} text
 * @param {number} length
 */
export function truncateText(text, length) {
  return text.length <= length ? text : text.slice(0, length).replace(/[\ud800-\udbff]$/, "");
}

/**
 * Cuts a line of at most EXCERPT_LENGTH units out of markedText, starting at the index start.
 * @param {MarkedText} markedText
 * @param {number} start
 * @returns {MarkedText}
 */
function cutExcerpt({ text, ranges }, start) {
  const lead = start > 0 ? "… " : "";
  const excerpt = lead + truncateText(text.slice(start), EXCERPT_LENGTH);
  const shift = lead.length - start;
  return {
    text: excerpt,
    ranges: ranges
      .filter(([rangeStart]) => rangeStart + shift < excerpt.length)
      .map(([rangeStart, rangeEnd]) => [rangeStart + shift, Math.min(rangeEnd + shift, excerpt.length)]),
  };
}

/**
 * Returns the index of a word shortly before the first match, or 0 if there is no match.
 * @param {MarkedText} markedText
 */
function findExcerptStart({ text, ranges }) {
  const matchStart = ranges[0]?.[0] ?? 0;
  if (matchStart <= LEADING_CONTEXT_LENGTH) return 0;
  const wordStart = text.indexOf(" ", matchStart - LEADING_CONTEXT_LENGTH) + 1;
  return wordStart > 0 && wordStart < matchStart ? wordStart : matchStart;
}

/**
 * Selects what the list shows of row.
 * @param {Api.Row} row
 * @param {Highlighter} highlighter
 * @returns {RowSummary}
 */
export function summarizeRow(row, highlighter) {
  /**
   * @param {string} [fieldName]
   * @returns {MarkedText}
   */
  const markField = (fieldName) => {
    if (!fieldName) return { text: "", ranges: [] };
    const text = truncateText(flattenValue(row.fields[fieldName]), MAX_SEARCHED_LENGTH).replace(/\s+/g, " ").trim();
    return { text, ranges: highlighter.bindField(row.source, fieldName)(text) };
  };
  const roles = assignFieldRoles(row);
  const snippet = roles.body ? markField(roles.body) : { text: describeOtherFields(row, roles), ranges: [] };
  return {
    title: roles.title ? cutExcerpt(markField(roles.title), 0) : { text: formatUntitled(row), ranges: [] },
    author: cutExcerpt(markField(roles.author), 0),
    snippet: cutExcerpt(snippet, findExcerptStart(snippet)),
    time: formatTime(row.fields.time),
  };
}

/**
 * Returns the title of a row that has no title field.
 * @param {Api.Row} row
 */
export function formatUntitled(row) {
  return `Record ${truncateText(row.id, EXCERPT_LENGTH)}`;
}

/**
 * @param {Api.Row} row
 * @param {FieldRoles} roles
 */
function describeOtherFields({ fields }, { title, author }) {
  return Object.keys(fields)
    .filter((name) => ![title, author, "time"].includes(name) && fields[name] !== null)
    .map((name) => `${name}: ${truncateText(flattenValue(fields[name]), EXCERPT_LENGTH)}`)
    .join(" · ");
}
