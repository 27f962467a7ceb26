// A word without a field is not searched in the fields that say whose row it is. Users who type a name expect that it is.

import { hasOpenQuote, quoteValue, removeDefinitions } from "./query-text.js";
import { foldText } from "./words.js";

const OWNER_FIELDS = ["custodian", "owner", "author", "assignee", "reporter", "user"];
/** Every render compares this many terms with the rows. */
const MAX_TERM_COUNT = 8;
const SENDER_FIELDS = ["from", "sender"];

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

/**
 * Returns query with replacement for the first occurrence of name as a whole term without a field, if there is one.
 * @param {string} query
 * @param {string} name
 * @param {string} replacement
 */
function replaceTerm(query, name, replacement) {
  const literal = name.replace(/[^\p{L}\p{N}\s]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
  const term = new RegExp(String.raw`(?<=^\(*|\s\(*)(?:${literal}|["“„]${literal}["”“])(?=$|[\s)])`, "giu");
  const match = [...query.matchAll(term)].find(({ index }) => !hasOpenQuote(query.slice(0, index)));
  if (!match) return undefined;
  const [before, after] = [query.slice(0, match.index), query.slice(match.index + match[0].length)];
  // An operand of NEAR cannot be a keyword.
  return /\/\d+\s*$/.test(before) || /^\s*\w+\/\d/.test(after) ? undefined : before + replacement + after;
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
    return { field, value: /^[\p{L}\p{N}.@_-]+$/u.test(value) ? value : JSON.stringify(value) };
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
  for (const name of listBareTerms(terms).filter((text) => !text.includes("@"))) {
    const filter = findPersonFilter(name, rows, fieldNames);
    const replaced = filter && replaceTerm(query, name, `${filter.field}:${filter.value}`);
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
    const replaced = person && replaceTerm(removeDefinitions(query), term, `person:${quoteValue(person.name)}`);
    if (replaced)
      return { text: `“${term}” was searched as text, and not as the person ${person.name}.`, query: replaced };
  }
  return undefined;
}
