// A word without a field is not searched in the fields that say whose row it is. Users who type a name expect that it is.

import { hasOpenQuote, quoteValue, removeDefinitions, removeQuotedText } from "./query-text.js";
import { foldText } from "./words.js";

const OWNER_FIELDS = ["custodian", "owner", "author", "assignee", "reporter", "user"];
/** Every render compares this many terms with the rows. */
const MAX_TERM_COUNT = 8;
const SENDER_FIELDS = ["from", "sender"];
const PROXIMITY = String.raw`(?:\w*\/\d+|(?:O?NEAR|ADJ|AROUND)\(?(?:n=)?\d+\)?)`;
const PROXIMITY_AFTER = new RegExp(String.raw`^\s*${PROXIMITY}`, "i");
/** Accepts a text that ends with what applies to the next operand. */
const SCOPE_BEFORE = new RegExp(String.raw`(?:(?:[:=<>]|\bNOT|${PROXIMITY})\s*|[-‐‑–—−~])$`, "i");

/**
 * @typedef {{name: string, field: string, query: string}} PersonHint query has field:name in place of the name.
 */

/**
 * Reports whether value is name, or a login or an address that starts with name and a separator.
 * @param {unknown} value
 * @param {string} name
 */
function isPersonValue(value, name) {
  const [folded, expected] = [String(value), name].map((text) => foldText(text).replace(/[\s._-]+/g, "."));
  return folded.startsWith(expected) && /^(?:$|[.@])/.test(folded.slice(expected.length));
}

/** @param {string} text */
function escapeRegExp(text) {
  return text.replace(/[^\p{L}\p{N}\s]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * Reports whether the end of before lies in parentheses that a field name, a negation or a proximity applies to.
 * @param {string} before
 * @param {string} after
 */
function isInScopedGroup(before, after) {
  const [head, tail] = [before, after].map((text) => {
    let rest = removeQuotedText(text);
    for (let previous = ""; rest !== previous;) [previous, rest] = [rest, rest.replace(/\([^()]*\)/g, "0")];
    return rest;
  });
  return (
    head.split("(").some((part, index, parts) => index < parts.length - 1 && SCOPE_BEFORE.test(part)) ||
    tail.split(")").some((part, index) => index > 0 && PROXIMITY_AFTER.test(part))
  );
}

/**
 * Returns query with replacement for the first occurrence of name as a whole term without a field, together with the words of
 * fullName beside it. It returns undefined if the rest of the query would then mean something else.
 * @param {string} query
 * @param {string} name
 * @param {string} replacement
 * @param {string[]} fullName The words that may stand beside name for the same person.
 */
function replaceTerm(query, name, replacement, fullName) {
  const literal = escapeRegExp(name);
  const word = `(?:${[name, ...fullName].map(escapeRegExp).join("|")})`;
  const words = String.raw`(?:${word},? +)*${literal}(?:,? +${word})*`;
  const term = new RegExp(String.raw`(?<=^\(*|\s\(*)(?:${words}|["“„]${literal}["”“])(?=$|[\s)])`, "giu");
  for (const { index, 0: text } of query.matchAll(term)) {
    const [before, after] = [query.slice(0, index), query.slice(index + text.length)];
    if (hasOpenQuote(before) || SCOPE_BEFORE.test(before) || isInScopedGroup(before, after)) continue;
    // A field ends a list, and cannot be an operand of NEAR.
    if (/[,;|]\s*$/.test(before) || /^\s*[,;|]/.test(after) || PROXIMITY_AFTER.test(after)) continue;
    // Dana in "Dana Lee" is another person, and in "Dana <ADDRESS>" no term.
    const neighbors = [/(?:^|[\s(])(\p{L}+) +$/u.exec(before), /^ +(\p{L}+|<)(?![\p{L}:@])/u.exec(after)];
    const hasOtherName = neighbors.some((match) => /^(?:\p{Lu}\p{Ll}|<)/u.test(match?.[1] ?? ""));
    if (!hasOtherName || /[\s"“„]/.test(text)) return before + replacement + after;
  }
  return undefined;
}

/** @param {string} text */
function splitName(text) {
  return text
    .split("@", 1)[0]
    .split(/[\s.,_]+/)
    .filter(Boolean);
}

/**
 * Returns the field and the value that select the rows of name, if one of rows shows that name is a person.
 * @param {string} name
 * @param {Api.Row[]} rows
 * @param {string[]} fieldNames Those of OWNER_FIELDS that are declared as keywords.
 */
function findPersonFilter(name, rows, fieldNames) {
  const findValue = (/** @type {string} */ field) =>
    rows.flatMap(({ fields }) => fields[field] ?? []).find((value) => isPersonValue(value, name));
  const field = fieldNames.find(findValue);
  const value = field && String(findValue(field));
  if (field && value && (foldText(value) === foldText(name) || /\s/.test(name))) {
    return { field, value: quoteValue(value) };
  }
  const isPerson = /^[\p{L}\p{N}._-]+$/u.test(name) && (field || SENDER_FIELDS.some(findValue));
  return isPerson ? { field: field ?? fieldNames[0], value: `${name}*` } : undefined;
}

/**
 * Finds a term of query that names a person. It costs no request, since it uses only the rows on screen.
 * @param {string} query
 * @param {Api.Term[]} terms
 * @param {Api.Row[]} rows
 * @param {Api.SourceInfo[]} sources
 * @returns {PersonHint | undefined}
 */
export function findPersonHint(query, terms, rows, sources) {
  const fieldNames = OWNER_FIELDS.filter((name) => sources.some(({ fields }) => fields[name]?.type === "keyword"));
  if (fieldNames.length === 0 || terms.some(({ field }) => field && fieldNames.includes(field))) return undefined;
  const names = listBareTerms(terms).filter((text) => !text.includes("@"));
  // Two consecutive words may be one name, of which the first alone would leave the second as a required word.
  for (const name of [...names.slice(1).map((text, index) => `${names[index]} ${text}`), ...names]) {
    const filter = findPersonFilter(name, rows, fieldNames);
    const replaced = filter && replaceTerm(query, name, `${filter.field}:${filter.value}`, []);
    if (replaced) return { name, field: filter.field, query: replaced };
  }
  return undefined;
}

/** @param {Api.Term[]} terms */
function listBareTerms(terms) {
  const bareTerms = terms.filter(({ field, prefix, wildcard, regex }) => !field && !prefix && !wildcard && !regex);
  return bareTerms.slice(0, MAX_TERM_COUNT).map(({ text }) => text);
}

/**
 * Finds a term of query that is a name in the people file, a word of such a name, or an identifier.
 * @param {string} query
 * @param {Api.Term[]} terms
 * @param {Pick<import("./people.js").People, "listPeople">} people
 * @returns {{text: string, query: string} | undefined}
 */
export function findListedPersonHint(query, terms, people) {
  for (const term of listBareTerms(terms)) {
    const person = people
      .listPeople(term)
      .find(({ name, identifiers }) =>
        [name, ...name.split(/[\s.]+/), ...identifiers].some((value) => foldText(value) === foldText(term)),
      );
    if (!person) continue;
    const fullName = [person.name, ...person.identifiers].flatMap(splitName);
    const replaced = replaceTerm(removeDefinitions(query), term, `person:${quoteValue(person.name)}`, fullName);
    if (replaced)
      return { text: `“${term}” was searched as text, and not as the person ${person.name}.`, query: replaced };
  }
  return undefined;
}
