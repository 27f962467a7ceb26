// What names the ledger of a user and a query, in the store and in a file.

import { normalizeQuery } from "../query-text.js";
import { hashText } from "../sha256.js";

/**
 * @typedef {import("./ledger-file.js").LedgerOwner & {logName: string, salt: string, isLegacy: boolean}} ReviewKey
 */

/**
 * @param {string} userId
 * @param {string} query
 * @param {boolean} isLegacy True for the key of version 0.7.0, which took the query as it was typed.
 * @returns {ReviewKey}
 */
export function buildReviewKey(userId, query, isLegacy = false) {
  const computeHash = (/** @type {unknown[]} */ ...values) => hashText(JSON.stringify(values)).slice(0, 32);
  const search = isLegacy ? query : [normalizeQuery(query)];
  return {
    logName: computeHash("log", userId, search),
    // A random salt would keep the ledgers of two browsers from merging.
    salt: computeHash("salt", userId, search),
    user: computeHash("user", userId),
    search: computeHash("search", userId, search),
    isLegacy,
  };
}
