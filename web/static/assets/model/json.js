const QUOTE_OR_NUMBER = /"|-?\d[\d.eE+-]*/;
const QUOTE_OR_PUNCTUATION = /["[\]{}:,]/;

/**
 * Returns the index after the string that starts at start. An expression would exhaust the stack on millions of escapes.
 * @param {string} text
 * @param {number} start
 */
function findStringEnd(text, start) {
  for (let index = text.indexOf('"', start + 1); index >= 0; index = text.indexOf('"', index + 1)) {
    let backslashCount = 0;
    while (text[index - 1 - backslashCount] === "\\") backslashCount++;
    if (backslashCount % 2 === 0) return index + 1;
  }
  return text.length;
}

/**
 * Yields the matches of pattern. A quote is extended to its whole string.
 * @param {string} text
 * @param {RegExp} pattern
 */
function* iterateTokens(text, pattern) {
  const scanner = new RegExp(pattern, "g");
  for (let match; (match = scanner.exec(text));) {
    if (match[0] === '"') scanner.lastIndex = findStringEnd(text, match.index);
    yield { token: text.slice(match.index, scanner.lastIndex), index: match.index };
  }
}

/**
 * Parses JSON. A number that a double would not print back digit for digit, such as
 * 9007199254740993 or 1.50, becomes a string that holds its literal.
 * @param {string} text
 * @returns {any}
 */
export function parseLosslessJson(text) {
  let [converted, copiedLength] = ["", 0];
  for (const { token, index } of iterateTokens(text, QUOTE_OR_NUMBER)) {
    if (token.startsWith('"') || String(Number(token)) === token) continue;
    converted += `${text.slice(copiedLength, index)}"${token}"`;
    copiedLength = index + token.length;
  }
  return JSON.parse(converted + text.slice(copiedLength));
}

/**
 * Returns the members of a JSON object, each value as its unchanged text. A name may occur more than once.
 * @param {string} text
 */
export function splitMembers(text) {
  /** @type {[name: string, value: string][]} */
  const members = [];
  let [depth, name, valueStart] = [0, "", 0];
  for (const { token, index } of iterateTokens(text, QUOTE_OR_PUNCTUATION)) {
    if (depth === 1 && token === ":") valueStart = index + 1;
    else if (depth === 1 && valueStart === 0) name = token;
    else if (depth === 1 && (token === "," || token === "}")) {
      members.push([JSON.parse(name), text.slice(valueStart, index).trim()]);
      valueStart = 0;
    }
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
  }
  return members;
}
