// A review keeps these hashes of a tagged row, so that `fedsearch export` produces no row that has changed since.
// internal/cli/export/reviewed_version.go has the same rules, and both are tested on its testdata/field_hashes.json.

import { hashText } from "./sha256.js";

const HASH_DIGIT_COUNT = 12;

/**
 * Returns each scalar of a JSON value and a zero byte, with the keys of an object in sorted order.
 * @param {unknown} value
 * @returns {string}
 */
function formatLeaves(value) {
  if (value === null || value === "") return "";
  if (Array.isArray(value)) return value.map(formatLeaves).join("");
  if (typeof value === "object")
    return formatLeaves(Object.entries(value).sort(([left], [right]) => (left < right ? -1 : 1)));
  return `${String(value).replace(/(:\d\d)\.\d+Z$/, "$1Z")}\0`;
}

/**
 * @param {Api.Row} row
 * @returns {Record<string, string>}
 */
export function hashFields({ id, fields }) {
  const hashValue = (/** @type {unknown} */ value) =>
    hashText(`${id}\0${formatLeaves(value)}`).slice(0, HASH_DIGIT_COUNT);
  return Object.fromEntries(Object.entries(fields).map(([name, value]) => [name, hashValue(value)]));
}
