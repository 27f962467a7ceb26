// The review file: JSON Lines of tags and notes by row. A later line for a row replaces an earlier one.

import { hashFields } from "./field-hashes.js";
import { buildRegister, joinClocks } from "./register.js";
import { combineDecisions, combineMembers, combineNotes, RowStateTable } from "./review-entry.js";
import { hashValue } from "./sha256.js";

/**
 * @typedef {import("./review-entry.js").RowState} RowState
 *
 * @typedef {object} StoredRegister A member of the history of a line.
 * @property {import("./register.js").Clock} clock
 * @property {(import("./register.js").Edit & {value?: any})[]} versions A single one has the value of the line.
 * @property {string} digest The hash of the value that the line was saved with. It reveals an edit by other means.
 */

const MAX_FILE_BYTES = 256 << 20;
const EXPECTED_FORM = '{"source": "…", "id": "…", "tags": ["…"]}';

export class ReviewFileError extends Error {}

/** @param {string} tag */
export function normalizeTag(tag) {
  return tag.trim().normalize();
}

/** @param {string[]} tags */
function normalizeTags(tags) {
  return [...new Set(tags.map(normalizeTag))].filter(Boolean);
}

/** @param {any} value */
function isDecision({ tags }) {
  return isStringArray(tags) && JSON.stringify(tags) === JSON.stringify(normalizeTags(tags));
}

/** @param {unknown} value */
function isStringArray(value) {
  return Array.isArray(value) && value.every((element) => typeof element === "string");
}

/**
 * Returns a hash that survives a program which reorders the keys of a line.
 * @param {unknown} value
 */
function computeDigest(value) {
  const sortKeys = (/** @type {string} */ _, /** @type {any} */ member) =>
    member?.constructor === Object
      ? Object.fromEntries(Object.entries(member).sort(([left], [right]) => (left < right ? -1 : 1)))
      : member;
  return hashValue(JSON.stringify(value, sortKeys));
}

/**
 * Returns the register of one value of a line, or throws if stored is malformed. The edit of another program is named
 * by its content, so it is the same edit in every browser that loads the line.
 * @template Value
 * @param {Value} value
 * @param {object} context
 * @param {StoredRegister | undefined} context.stored
 * @param {string[]} context.revisions The edits of a line of version 0.7.0, the last one last.
 * @param {boolean} context.isUnset True if value needs no edit to explain it.
 * @param {(value: any) => boolean} context.isValid
 * @returns {import("./register.js").Register<Value>}
 */
function readRegister(value, { stored, revisions, isUnset, isValid }) {
  if (!stored) {
    // A copy of the line that was edited by hand has the same last revision, so an unset value must not replace that one.
    const replaced = revisions.slice(0, -1);
    const clock = joinClocks(Object.fromEntries(replaced.map((revision) => [revision, 1])));
    if (isUnset) return { clock, versions: [] };
    return buildRegister(clock, { writer: revisions.at(-1) ?? computeDigest(value), counter: 1 }, value);
  }
  const clock = joinClocks(stored.clock);
  const versions = stored.versions.map(({ writer, counter, ...rest }) => ({ writer, counter, value, ...rest }));
  const hasValidVersions = versions.every(
    (each) => typeof each.writer === "string" && each.counter === clock[each.writer] && isValid(each.value),
  );
  if (!hasValidVersions || !Object.values(clock).every(Number.isSafeInteger)) throw new TypeError("invalid history");
  if (stored.digest === computeDigest(value)) return { clock, versions };
  return buildRegister(clock, { writer: computeDigest([clock, value]), counter: 1 }, value);
}

/**
 * Returns the state that a line describes, or throws if the line is malformed. Of the fields in the line of an export,
 * it keeps only the UIDVALIDITY and hashes.
 * @param {any} line
 * @returns {RowState}
 */
export function readRowState(line) {
  const {
    source,
    id,
    uid_validity,
    tags,
    note,
    field_hashes,
    revisions,
    history,
    fields,
    late,
    may_repeat,
    ...members
  } = line;
  const [typedTags, text, edits] = [tags ?? [], note ?? "", revisions ?? []];
  if (!source || !id || ![[source, id, text], typedTags, edits].every(isStringArray))
    throw new TypeError("invalid line");
  /** @type {(name: string, value: any, isUnset: boolean, isValid: (value: any) => boolean) => any} */
  const readMember = (name, value, isUnset, isValid) =>
    readRegister(value, { stored: history?.[name], revisions: edits, isUnset, isValid });
  const decision = { tags: normalizeTags(typedTags), ...readHashes(line) };
  // Another program states a removal by an empty list, unless the line is that of an export.
  const isUndecided = decision.tags.length + edits.length === 0 && Boolean(!tags || fields || history);
  return {
    reference: readReference(line),
    tags: readMember("tags", decision, isUndecided, isDecision),
    note: readMember("note", text, text === "", (value) => typeof value === "string"),
    members: readMember("members", members, Object.keys(members).length === 0, (value) => value instanceof Object),
  };
}

/** @param {any} line */
function readReference({ source, id, uid_validity, fields }) {
  const validity = [uid_validity, fields?.uid_validity].find((value) => value && typeof value === "number");
  return { source, id, ...(validity && { uid_validity: validity }) };
}

/** @param {any} line */
function readHashes({ source, id, fields, field_hashes = fields && hashFields({ source, id, fields }) }) {
  return field_hashes && { field_hashes };
}

/**
 * @param {import("./register.js").Register<unknown>} register
 * @param {unknown} combinedValue
 * @returns {StoredRegister | undefined}
 */
function storeRegister({ clock, versions }, combinedValue) {
  if (Object.keys(clock).length === 0) return undefined;
  const stored = versions.length === 1 ? versions.map(({ value, ...edit }) => edit) : versions;
  return { clock, versions: stored, digest: computeDigest(combinedValue) };
}

/** @param {RowState} state */
export function formatReviewLine(state) {
  const [decision, note, members] = [
    combineDecisions(state.tags),
    combineNotes(state.note),
    combineMembers(state.members),
  ];
  const history = {
    tags: storeRegister(state.tags, decision),
    note: storeRegister(state.note, note),
    members: storeRegister(state.members, members),
  };
  return `${JSON.stringify({ ...state.reference, ...decision, note, ...members, history })}\n`;
}

/**
 * Reads UTF-8, or UTF-16 with a byte order mark.
 * @param {Blob} file
 */
export async function readTextFile(file) {
  if (file.size > MAX_FILE_BYTES) throw new ReviewFileError(`The file exceeds ${MAX_FILE_BYTES >> 20} MiB.`);
  const bytes = new Uint8Array(await file.arrayBuffer());
  const encoding = { "255,254": "utf-16le", "254,255": "utf-16be" }[String(bytes.subarray(0, 2))] ?? "utf-8";
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    throw new ReviewFileError("The file is not text in UTF-8.");
  }
}

/**
 * Returns the state of the last line of each row.
 * @param {string} text
 */
export function parseReviewFile(text) {
  let hasReviewMember = false;
  const states = text.split(/\r\n?|\n/).flatMap((lineText, index) => {
    if (!lineText.trim()) return [];
    try {
      const line = JSON.parse(lineText.trim());
      hasReviewMember ||= "tags" in line || "note" in line;
      return readRowState(line);
    } catch {
      throw new ReviewFileError(`Line ${index + 1} is not of the form ${EXPECTED_FORM}.`);
    }
  });
  if (states.length > 0 && !hasReviewMember) {
    throw new ReviewFileError(`No line has tags or a note, so this is not a review. The form is ${EXPECTED_FORM}.`);
  }
  return new RowStateTable().setStates(states).listStates();
}
