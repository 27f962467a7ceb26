/** RE2 takes linear time, and JavaScript does not. These forms can make it backtrack for minutes, so they are not marked. */
const BACKTRACKING_FORM = /\)(?:[*+]|\{\d*,\}|\{[\d,]*\d\d\})|(?:[*+].*){4}|(?:(?:\.|\[\^[^\]]*\])[*+].*){2}/;
const MAX_TEXT_LENGTH = 50_000;

/**
 * Returns the function that finds the matches of an RE2 pattern. It finds none if JavaScript lacks the syntax.
 * @param {string} pattern
 * @returns {import("./highlight.js").FindRanges}
 */
export function compileRegex(pattern) {
  let expression;
  try {
    expression = new RegExp(pattern, /\\[pP]\{/.test(pattern) ? "giu" : "gi");
  } catch {
    return () => [];
  }
  if (BACKTRACKING_FORM.test(pattern.replace(/\\./g, "x"))) return () => [];
  return (text) =>
    Array.from(text.slice(0, MAX_TEXT_LENGTH).matchAll(expression)).flatMap(({ index, 0: match }) =>
      match ? [/** @type {import("./highlight.js").Range} */ ([index, index + match.length])] : [],
    );
}
