import { formatCount } from "./format.js";
import { hasOpenQuote, quoteValue } from "./query-text.js";

/** @typedef {import("./catalog.js").Field} Field */

const MAX_SUGGESTIONS = 8;

/**
 * @typedef {object} Suggestion
 * @property {string} label The field's name with its usual operator, or a name after person: or source:.
 * @property {string} description
 * @property {string} text The whole query with the suggestion applied.
 * @property {number} caret The caret's index in text.
 */

/**
 * Suggests the fields whose names start with the word that ends at caret.
 * @param {string} text
 * @param {number} caret
 * @param {Field[]} fields
 * @param {boolean} allowEmptyPrefix Also suggest between words.
 * @returns {Suggestion[]}
 */
export function listSuggestions(text, caret, fields, allowEmptyPrefix) {
  const [before, after] = [text.slice(0, caret), text.slice(caret)];
  const prefix = /(?:^|[\s(])-?((?!-)[\p{L}\p{N}_.@-]*)$/u.exec(before)?.[1];
  if (prefix === undefined || (!prefix && !allowEmptyPrefix)) return [];
  if (hasOpenQuote(before) || /^[^\s)]/.test(after)) return [];
  return fields
    .filter((field) => field.name.toLowerCase().startsWith(prefix.toLowerCase()))
    .slice(0, MAX_SUGGESTIONS)
    .map((field) => {
      const label = field.name + (field.type === "number" || field.type === "time" ? ">=" : ":");
      const completed = before.slice(0, before.length - prefix.length) + label;
      return {
        label,
        description: `${field.type} · ${formatCount(field.sourceCount, "source")}`,
        text: completed + after,
        caret: completed.length,
      };
    });
}

/**
 * Suggests the people or the sources for the name that ends at caret, after person: or source:.
 * @param {string} text
 * @param {number} caret
 * @param {Pick<import("./people.js").People, "listPeople">} people
 * @param {Api.SourceInfo[]} sources
 * @returns {Suggestion[]}
 */
export function listNameSuggestions(text, caret, people, sources) {
  const [before, after] = [text.slice(0, caret), text.slice(caret)];
  const [, head, field, typed] = /^((?:.*[\s(])?-?(person|source):)("[^"]*|[^\s"()]*)$/is.exec(before) ?? [];
  if (!head || hasOpenQuote(head) || /^[^\s)]/.test(after)) return [];
  const prefix = typed.replace(/^"/, "").toLowerCase();
  const candidates =
    field.toLowerCase() === "person"
      ? people.listPeople(prefix).map(({ name, identifiers }) => [name, identifiers.join(", ")])
      : sources.filter(({ name }) => name.toLowerCase().startsWith(prefix)).map(({ name, type }) => [name, type]);
  return candidates.slice(0, MAX_SUGGESTIONS).map(([name, description]) => {
    const completed = head + quoteValue(name);
    return { label: `${field}:${quoteValue(name)}`, description, text: completed + after, caret: completed.length };
  });
}
