import assert from "node:assert/strict";

/**
 * Marks the assertion with message in checkBehavior as expected to fail. It fails the test once that assertion holds.
 * @param {string} message
 * @param {(message: string) => Promise<void>} checkBehavior
 */
export function expectKnownBug(message, checkBehavior) {
  const expectedError = { code: "ERR_ASSERTION", message };
  return assert.rejects(checkBehavior(message), expectedError, "the known bug is fixed; remove expectKnownBug");
}
