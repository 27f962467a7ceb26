// The query language also accepts the quotes that editors substitute for the ASCII one.
const QUOTES = '"“”„‟＂';
const QUOTE = new RegExp(`[${QUOTES}«»]`);
const QUOTED_TEXT = new RegExp(
  [QUOTES, "«»"].map((quotes) => String.raw`[${quotes}](?:[^${quotes}\\]|\\.)*[${quotes}]`).join("|"),
  "gs",
);
const QUOTED_TEXT_OR_LINE_BREAK = new RegExp(String.raw`${QUOTED_TEXT.source}|[\t-\r\x85\u2028\u2029]`, "gs");
/** The identifiers of the people of a search, which the server appends to its query. */
const DEFINITIONS = / WITH \{"[^{]*\]\}$/;
const QUERY_TOKEN = new RegExp(String.raw`(?:${QUOTED_TEXT.source}|[^\s(),])+|[(),]`, "gs");
const DATE = String.raw`\d{4}-\d\d-\d\d`;
const RANGE = new RegExp(String.raw`(?: time>=(${DATE}))?(?: time<=(${DATE}))?$`);

/**
 * @typedef {object} QueryParts
 * @property {string} text What the user typed.
 * @property {string} from The first UTC day as YYYY-MM-DD, or "".
 * @property {string} to The last UTC day, or "".
 */

/**
 * Reports whether text ends inside a quoted phrase.
 * @param {string} text
 */
export function hasOpenQuote(text) {
  return QUOTE.test(text.replace(QUOTED_TEXT, ""));
}

/** @param {string} text */
export function removeQuotedText(text) {
  return text.replace(QUOTED_TEXT, "");
}

/**
 * The letter case of an escape changes the meaning of a regular expression.
 * @param {string} text
 */
function lowerUnescapedText(text) {
  return text.replace(/(\\+[^\\])|[^\\]+/g, (match, escape) => escape ?? match.toLowerCase());
}

/**
 * Returns a text that is equal for queries which differ only in letter case, in spaces, in an explicit AND, or in the
 * identifiers of their people.
 * @param {string} query
 */
export function normalizeQuery(query) {
  const tokens = query.replace(DEFINITIONS, "").normalize().match(QUERY_TOKEN) ?? [];
  return tokens
    .filter((token) => token !== "AND")
    .map((token) => (/^(?:OR|NOT)$/.test(token) ? token : lowerUnescapedText(token).replace(/\s+/g, " ")))
    .join(" ");
}

/**
 * Replaces each tab within quotes, and the spaces around it, by one space. The query box holds a pasted line break as a tab,
 * which a keyword field would compare literally.
 * @param {string} text
 */
export function unwrapQuotedText(text) {
  return text.replace(QUOTED_TEXT, (quoted) => quoted.replace(/[ \t]+/g, (gap) => (gap.includes("\t") ? " " : gap)));
}

/**
 * Replaces each tab or line break outside quotes by a space.
 * @param {string} query
 */
export function replaceUnquotedLineBreaks(query) {
  return query.replace(QUOTED_TEXT_OR_LINE_BREAK, (match) => (match.length === 1 ? " " : match));
}

/**
 * Reports whether text closes every quote and parenthesis that it opens, and no other.
 * @param {string} text
 */
function isBalanced(text) {
  let depth = 0;
  for (const character of text.replace(QUOTED_TEXT, "")) {
    if (character === "(") depth++;
    if (character === ")" && --depth < 0) return false;
  }
  return depth === 0 && !hasOpenQuote(text);
}

/**
 * Combines the text and the date range into one query. The parentheses keep an OR inside the range.
 * Unbalanced text gets none, so that the server refuses it: they would make "a) OR (b" valid.
 * @param {QueryParts} parts
 */
export function composeQuery({ text, from, to }) {
  const query = text.trim() ? text : "*";
  if (!from && !to) return query;
  return [isBalanced(query) ? `(${query})` : query, from && `time>=${from}`, to && `time<=${to}`]
    .filter(Boolean)
    .join(" ");
}

/**
 * The inverse of composeQuery. Any other query becomes the text, without the definitions of its people.
 * @param {string} storedQuery
 * @returns {QueryParts}
 */
export function splitQuery(storedQuery) {
  const query = removeDefinitions(storedQuery);
  const [range = "", from = "", to = ""] = RANGE.exec(query) ?? [];
  const head = query.slice(0, query.length - range.length);
  const parts = { text: isBalanced(head) ? head.slice(1, -1) : head, from, to };
  const hasRange = range && [from, to].every((date) => !date || isCalendarDate(date));
  return hasRange && composeQuery(parts) === query ? parts : { text: query, from: "", to: "" };
}

/** @param {string} date */
function isCalendarDate(date) {
  return new Date(date).toJSON()?.startsWith(date) === true;
}

/**
 * Returns the UTF-16 range of the token at fault in the text part of query, or undefined if the fault
 * is in the date range. The range is empty for a fault at the end of the text.
 * @param {string} query
 * @param {number} position 1-based, in code points of query.
 * @param {boolean} isLineFault True if the fault is a line of a pasted list, which the range then covers whole.
 * @returns {{start: number, end: number} | undefined}
 */
export function locateError(query, position, isLineFault = false) {
  const { text } = splitQuery(query);
  const characters = [...text];
  const index = position - (text === query || !isBalanced(text) ? 1 : 2);
  if (index < 0 || index > characters.length) return undefined;
  const start = characters.slice(0, index).join("").length;
  if (isLineFault && text.includes("\t")) {
    const lineStart = text.lastIndexOf("\t", start) + 1;
    const line = text.slice(lineStart).split("\t", 1)[0];
    if (!line.includes("@")) return { start: lineStart, end: lineStart + line.length };
  }
  const token = /^(?:[^\s():<>=]+|\S)/u.exec(text.slice(start))?.[0] ?? "";
  return { start, end: start + token.length };
}

/** @param {string} query */
export function removeDefinitions(query) {
  return query.replace(DEFINITIONS, "");
}

/**
 * Returns text as a value that matches only itself in a keyword field.
 * @param {string} text
 */
export function quoteValue(text) {
  return /^[\p{L}\p{N}][\p{L}\p{N}.@_-]*$/u.test(text) ? text : `"${text.replace(/[\\"“”„‟＂«»]/g, "\\$&")}"`;
}
