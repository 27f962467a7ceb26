const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/**
 * Parses JSON. A number that a double would not print back digit for digit, such as
 * 9007199254740993 or 1.50, becomes a string that holds its literal.
 * @param {string} text
 * @returns {any}
 */
export function parseLosslessJson(text) {
  return JSON.parse(
    text.replace(STRING_OR_NUMBER, (literal) =>
      literal.startsWith('"') || String(Number(literal)) === literal ? literal : `"${literal}"`,
    ),
  );
}

const STRING_OR_PUNCTUATION = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}:,]/g;

/**
 * Returns the members of a JSON object, each value as its unchanged text. A name may occur more than once.
 * @param {string} text
 */
export function splitMembers(text) {
  /** @type {[name: string, value: string][]} */
  const members = [];
  let [depth, name, valueStart] = [0, "", 0];
  for (const { 0: token, index } of text.matchAll(STRING_OR_PUNCTUATION)) {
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
