// A ledger as a file: JSON with the entries of each source in base64, as little-endian words, and a checksum.

import { formatBytes } from "../format.js";
import { hashText } from "../sha256.js";
import { ENTRY_WORD_COUNT } from "./entry-table.js";

const VERSION_PREFIX = "fedsearch-review-ledger/";
const VERSION = `${VERSION_PREFIX}2`;
const LEGACY_VERSION = `${VERSION_PREFIX}1`;
const ENTRY_BYTES = 4 * ENTRY_WORD_COUNT;
/** The size of a file with about 6 million rows. */
export const MAX_LEDGER_FILE_BYTES = 200e6;
const MAX_FILE_SOURCE_COUNT = 20_000;
/** A multiple of 3, so that the base64 of the parts can be joined. */
const ENCODED_PART_BYTES = 3 * 4096;

/**
 * @typedef {import("./ledger.js").Batch} Batch
 * @typedef {{user: string, search: string}} LedgerOwner Hashes of the user's id and of the query.
 * @typedef {LedgerOwner & {batches: Batch[], legacySalts: string[], isLegacy: boolean}} LedgerFile isLegacy is true for a
 *   file of version 0.7.0.
 */

export class LedgerFileError extends Error {}

/** @param {Uint32Array} words */
function encodeWords(words) {
  const bytes = new Uint8Array(words.buffer, words.byteOffset, words.byteLength);
  let text = "";
  for (let start = 0; start < bytes.length; start += ENCODED_PART_BYTES) {
    text += btoa(String.fromCharCode(...bytes.subarray(start, start + ENCODED_PART_BYTES)));
  }
  return text;
}

/**
 * Throws if the element of a file's sources is malformed.
 * @param {{source: unknown, scopes: unknown, entries: string}} element
 * @returns {Batch}
 */
function decodeBatch({ source, scopes, entries }) {
  const text = atob(entries);
  if (typeof source !== "string" || !Array.isArray(scopes) || text.length % ENTRY_BYTES !== 0) throw new TypeError();
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return { source, scopes: scopes.map(String), words: new Uint32Array(bytes.buffer) };
}

/** @param {LedgerOwner & {sources: {source: string, scopes: string[], entries: string}[], legacy_salts?: string[]}} content */
function computeChecksum({ user, search, sources, legacy_salts }) {
  const values = [user, search, sources.map(({ source, scopes, entries }) => [source, scopes, entries])];
  return hashText(JSON.stringify(legacy_salts ? [...values, legacy_salts] : values));
}

/**
 * @param {LedgerOwner} owner
 * @param {Batch[]} batches
 * @param {string[]} legacy_salts
 */
export function formatLedgerFile({ user, search }, batches, legacy_salts) {
  const sources = batches.map(({ source, scopes, words }) => ({ source, scopes, entries: encodeWords(words) }));
  const sha256 = computeChecksum({ user, search, sources, legacy_salts });
  return `${JSON.stringify({ version: VERSION, user, search, sources, legacy_salts, sha256 })}\n`;
}

/**
 * Returns the content of a ledger file, or why text is none.
 * @param {string} text
 * @returns {LedgerFile | string}
 */
function parseLedgerFile(text) {
  if (!text.includes(VERSION_PREFIX)) return "is not a ledger file";
  try {
    const content = JSON.parse(text);
    const isLegacy = content.version === LEGACY_VERSION && !content.legacy_salts;
    if (content.version !== VERSION && !isLegacy) return "has a version that this release cannot read";
    if (content.sources.length > MAX_FILE_SOURCE_COUNT) return `has more than ${MAX_FILE_SOURCE_COUNT} sources`;
    if (computeChecksum(content) !== content.sha256) return "is damaged: its checksum does not match";
    const { user, search, sources, legacy_salts = [] } = content;
    return { user, search, batches: sources.map(decodeBatch), legacySalts: legacy_salts.map(String), isLegacy };
  } catch {
    return "is damaged: it is truncated or malformed";
  }
}

/**
 * Returns the content of file and the key that it belongs to, or throws a LedgerFileError that names it.
 * @template {LedgerOwner & {isLegacy: boolean}} Key
 * @param {Pick<File, "name" | "size" | "text">} file
 * @param {Key[]} keys
 */
export async function readLedgerFile(file, keys) {
  const buildError = (/** @type {string} */ reason) => new LedgerFileError(`${file.name} ${reason}.`);
  if (file.size > MAX_LEDGER_FILE_BYTES) throw buildError(`is larger than ${formatBytes(MAX_LEDGER_FILE_BYTES)}`);
  const content = await file.text().then(parseLedgerFile, () => "could not be read");
  if (typeof content === "string") throw buildError(content);
  const userKeys = keys.filter(({ user, isLegacy }) => user === content.user && isLegacy === content.isLegacy);
  const key = userKeys.find(({ search }) => search === content.search);
  if (key) return { ...content, key };
  if (userKeys.length > 0) throw buildError("is the ledger of another query");
  throw buildError(`is the ledger of another user${content.isLegacy ? ", or of another network address" : ""}`);
}
