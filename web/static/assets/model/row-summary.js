import { formatTime } from "./format.js";

// Sources name their fields freely. For each role, the first of these names that a row has is used.
const TITLE_FIELDS = ["subject", "title", "summary", "short_description", "name", "filename", "path"];
const AUTHOR_FIELDS = ["from", "sender", "author", "reporter", "custodian", "owner", "assignee", "user"];
export const BODY_FIELDS = ["text", "body", "description", "content", "message"];

/** The list searches a value in chunks of this many UTF-16 units, and stops at the first that has a match. */
const CHUNK_LENGTH = 20_000;
/** A phrase that starts in one chunk may extend this far into the next. */
const CHUNK_OVERLAP = 1000;
const EXCERPT_LENGTH = 240;
const MAX_EXCERPT_COUNT = 100;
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
 * @param {MarkedText & {isContinued?: boolean}} markedText isContinued is true if other text precedes it.
 * @param {number} start
 * @returns {MarkedText}
 */
function cutExcerpt({ text, ranges, isContinued }, start) {
  const lead = start > 0 || isContinued ? "… " : "";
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
 * Returns the first part of text that has a match, on one line, or the start of text if it has none.
 * @param {string} text
 * @param {import("./highlight.js").FindRanges} findRanges
 * @returns {MarkedText}
 */
function findFirstMatch(text, findRanges) {
  /** @param {number} start */
  const readChunk = (start) => {
    const end = findSpace(text, start + CHUNK_LENGTH + CHUNK_OVERLAP);
    const chunk = text.slice(findSpace(text, start), end).replace(/\s+/g, " ").trim();
    return { text: chunk, ranges: findRanges(chunk), isContinued: start > 0 };
  };
  const first = readChunk(0);
  for (let start = CHUNK_LENGTH; first.ranges.length === 0 && start < text.length; start += CHUNK_LENGTH) {
    const chunk = readChunk(start);
    if (chunk.ranges.length > 0) return chunk;
  }
  return first;
}

/**
 * Returns the index of a space shortly after index, so that a chunk cuts no word, or index if there is none.
 * @param {string} text
 * @param {number} index
 */
function findSpace(text, index) {
  return index && index + Math.max(0, text.slice(index, index + CHUNK_OVERLAP / 2).search(/\s/));
}

/**
 * Returns an excerpt of the value of a field around its first match. An array gives its first element that matches.
 * @param {unknown} value
 * @param {import("./highlight.js").FindRanges} findRanges
 * @returns {MarkedText}
 */
function excerptValue(value, findRanges) {
  const elements = Array.isArray(value) ? value.map((element) => excerptValue(element, findRanges)) : [];
  const matchingElement = elements.find(({ ranges }) => ranges.length > 0);
  if (matchingElement) return matchingElement;
  const chunk = findFirstMatch(flattenValue(value), typeof value === "object" ? () => [] : findRanges);
  return cutExcerpt(chunk, findExcerptStart(chunk));
}

/**
 * Returns the first maxLength units of markedText, and then an excerpt around each later match, up to
 * MAX_EXCERPT_COUNT. Laying out a megabyte of text takes a browser seconds.
 * @param {MarkedText} markedText
 * @param {number} maxLength
 * @returns {MarkedText[]}
 */
export function abridgeText({ text, ranges }, maxLength) {
  const cutRange = ranges.find(([start, end]) => start < maxLength && maxLength < end);
  const head = truncateText(text, cutRange?.[1] ?? maxLength);
  const parts = [{ text: head, ranges: ranges.filter(([start]) => start < head.length) }];
  let shownLength = head.length;
  ranges.forEach(([start], index) => {
    if (start < shownLength || parts.length > MAX_EXCERPT_COUNT) return;
    const remainder = { text, ranges: ranges.slice(index, index + EXCERPT_LENGTH) };
    const excerptStart = findExcerptStart(remainder);
    parts.push(cutExcerpt(remainder, excerptStart));
    shownLength = excerptStart + EXCERPT_LENGTH;
  });
  return parts;
}

/**
 * @param {string} prefix
 * @param {MarkedText} markedText
 * @returns {MarkedText}
 */
function prependText(prefix, { text, ranges }) {
  return { text: prefix + text, ranges: ranges.map(([start, end]) => [start + prefix.length, end + prefix.length]) };
}

/**
 * Selects what the list shows of row. If the usual columns hold no match, the snippet is the field that does.
 * @param {Api.Row} row
 * @param {Highlighter} highlighter
 * @returns {RowSummary}
 */
export function summarizeRow(row, highlighter) {
  /**
   * @param {string | undefined} name
   * @param {string} defaultText
   */
  const excerptField = (name, defaultText = "") =>
    name
      ? excerptValue(row.fields[name], highlighter.bindField(row.source, name))
      : excerptValue(defaultText, () => []);
  const roles = assignFieldRoles(row);
  const [title, author] = [excerptField(roles.title, formatUntitled(row)), excerptField(roles.author)];
  let snippet = excerptField(roles.body, roles.body ? "" : describeOtherFields(row, roles));
  if (title.ranges.length + snippet.ranges.length === 0) {
    const otherNames = Object.keys(row.fields).filter((name) => !Object.values(roles).includes(name));
    const others = otherNames.map((name) => prependText(`${name}: `, excerptField(name)));
    snippet = others.find(({ ranges }) => ranges.length > 0) ?? snippet;
  }
  return { title, author, snippet, time: formatTime(row.fields.time) };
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
