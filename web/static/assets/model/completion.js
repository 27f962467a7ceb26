import { hasOpenQuote } from "./query-text.js";

/** @typedef {import("./catalog.js").Field} Field */

const MAX_SUGGESTIONS = 8;

/**
 * @typedef {object} Suggestion
 * @property {Field} field
 * @property {string} label The field's name with its usual operator.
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
      return { field, label, text: completed + after, caret: completed.length };
    });
}
