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
