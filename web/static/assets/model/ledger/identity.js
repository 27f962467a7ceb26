// The Go package internal/ledger has the same rules, and both are tested on its file testdata/passes.json.

import { listUnsearchableParts } from "../row-marks.js";
import { hashText } from "../sha256.js";
import { CONTENT_WORD, FLAG_BIT_COUNT, FLAGS_WORD, HEADER_WORD, UID_VALIDITY_WORD } from "./entry-table.js";

export const FLAG_HAS_MESSAGE_ID = 1;
/** The former id of a moved mail, or the second entry of a row that two salts describe. It is never reported as gone. */
export const FLAG_MOVED_AWAY = 2;
/** The row was first shown with may_repeat, so a page with that mark may be the only one that has it. */
export const FLAG_FIRST_SHOWN_MARKED = 4;
export const FLAG_SEEN_IN_PASS = 8;
export const FLAG_SEEN_IN_WALK = 16;
/** The source has withheld the fields that identify a message. It describes a row that is compared, not a stored one. */
const FLAG_LACKS_HEADER = 32;
/** The source has had another row with this id, so the entry matches only a row with the same content. */
export const FLAG_SHARES_ID = 64;
/** The source has withheld the content, so the entry does not match the row once that is served. */
export const FLAG_WITHHELD = 128;
/** The other flags describe the present page load. */
export const STORED_FLAGS =
  FLAG_HAS_MESSAGE_ID | FLAG_MOVED_AWAY | FLAG_FIRST_SHOWN_MARKED | FLAG_SHARES_ID | FLAG_WITHHELD;

/** These identify a message. They are few, since releases differ in how they decode others. */
const HEADER_FIELDS = ["message_id", "time"];
const FALLBACK_HEADER_FIELDS = ["time", "from", "subject"];
/** With the mailbox, these distinguish messages with equal headers. A move changes none of them. */
const MESSAGE_CONTENT_FIELDS = ["from", "subject", "to", "cc", "text", "attachments"];

/**
 * Returns a hash of 32 bits. It is compared only between rows with one id, or together with a second hash.
 * @param {number} seed
 * @param {unknown[]} values
 */
function hashValues(seed, values) {
  const text = JSON.stringify(values);
  let hash = seed;
  for (let index = 0; index < text.length; index++) {
    hash = Math.imul(hash ^ text.charCodeAt(index), 0x9e3779b1);
    hash ^= hash >>> 15;
  }
  return hash;
}

/**
 * Returns the ledger's entry for row.
 * @param {string} salt Hexadecimal, and unknown to the sources.
 * @param {Api.Row} row
 * @param {boolean} isLegacy True for the entry of version 0.7.0, whose header hash includes the mailbox.
 */
export function buildEntry(salt, { id, fields }, isLegacy = false) {
  const digest = hashText(salt + id);
  const [first, second, third] = [0, 8, 16].map((start) => Number.parseInt(digest.slice(start, start + 8), 16));
  const seed = Number.parseInt(salt.slice(0, 8), 16);
  const uidValidity = typeof fields.uid_validity === "number" ? fields.uid_validity : 0;
  const listValues = (/** @type {string[]} */ names) => names.map((name) => fields[name] ?? "");
  // The custodian is a setting, so it only pairs moves, and does not decide whether a mail is the one that its id had.
  const mailbox = [[fields.custodian].flat()[0] ?? ""];
  const [headerMailbox, contentMailbox] = isLegacy ? [mailbox, []] : [[], mailbox];
  const header = [...headerMailbox, ...listValues(fields.message_id ? HEADER_FIELDS : FALLBACK_HEADER_FIELDS)];
  const names = uidValidity || fields.message_id ? MESSAGE_CONTENT_FIELDS : Object.keys(fields).sort();
  const withheldNames = [fields.unsearched_fields ?? []].flat();
  const headerFlag = fields.message_id
    ? FLAG_HAS_MESSAGE_ID
    : withheldNames.includes("subject")
      ? FLAG_LACKS_HEADER
      : 0;
  return Uint32Array.of(
    first,
    second,
    (third << FLAG_BIT_COUNT) | headerFlag | (withheldNames.length > 0 ? FLAG_WITHHELD : 0),
    uidValidity,
    hashValues(seed, header),
    hashValues(seed, [names, listValues(names), ...contentMailbox]),
  );
}

/**
 * Reports whether two entries with one source and id describe the same row. A wrong match loses evidence, and a missed
 * one only repeats a row.
 * @param {Uint32Array} left The stored entry.
 * @param {Uint32Array} right
 * @param {boolean} isRescoped True if the source was reconfigured, so that an id may name another record than it did.
 */
export function isSameRow(left, right, isRescoped) {
  const [leftValidity, rightValidity] = [left[UID_VALIDITY_WORD], right[UID_VALIDITY_WORD]];
  const haveValidity = leftValidity !== 0 && rightValidity !== 0;
  const isSameHeader = left[HEADER_WORD] === right[HEADER_WORD];
  if (haveValidity && leftValidity !== rightValidity) return false;
  if (left[FLAGS_WORD] & ~right[FLAGS_WORD] & FLAG_WITHHELD) return false;
  if (isRescoped || (left[FLAGS_WORD] | right[FLAGS_WORD]) & FLAG_SHARES_ID)
    return isSameHeader && (rightValidity !== 0 || left[CONTENT_WORD] === right[CONTENT_WORD]);
  if (leftValidity === 0 && rightValidity === 0) return true;
  // A server can withhold a header for a while, and a folder that is restored from a backup reuses its UIDs.
  return (haveValidity && (right[FLAGS_WORD] & FLAG_LACKS_HEADER) !== 0) || isSameHeader;
}

/**
 * Reports whether row stands for others that its source has not served: an IMAP folder or mailbox, a directory, a
 * partition of a REST source, or the indexes of an OpenSearch source.
 * @param {Api.Row} row
 */
export function isRefusedContainer(row) {
  const [parts, withheldNames] = [listUnsearchableParts(row), [row.fields.unsearched_fields ?? []].flat()];
  if (parts.length === 0 || row.fields.uid_validity !== undefined) return false;
  const isFolder = parts.some(
    (part) => /^(?:folder|mailbox): refused/.test(part) || (withheldNames.length > 0 && part.startsWith("folder: ")),
  );
  const isDirectory = withheldNames.includes("key") && withheldNames.includes("size");
  return isFolder || isDirectory || row.id === "(unread)" || row.id.endsWith("unsearchable");
}
