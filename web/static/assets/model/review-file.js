// The review file: JSON Lines of tags and notes by row. A later line for a row replaces an earlier one.

/**
 * @typedef {import("./address.js").RecordReference} RecordReference
 * @typedef {RecordReference & {tags: string[], note?: string, revisions?: string[], field_hashes?: Record<string, string>}}
 *   ReviewEntry revisions names the edits that have led to the entry, the last one last. field_hashes describes the row as
 *   it was when a tag last changed. Members of other programs are kept.
 */

export const CONFLICT_TAG = "conflict";
const MAX_REVISION_COUNT = 50;
const MAX_FILE_BYTES = 256 << 20;

export class ReviewFileError extends Error {}

/** @param {string} tag */
export function normalizeTag(tag) {
  return tag.trim().normalize();
}

/** @param {unknown} value */
function isStringArray(value) {
  return Array.isArray(value) && value.every((element) => typeof element === "string");
}

/**
 * @param {string} line
 * @returns {ReviewEntry | undefined}
 */
function parseLine(line) {
  try {
    const entry = JSON.parse(line);
    const [tags, note, revisions] = [entry.tags ?? [], entry.note ?? "", entry.revisions ?? []];
    const hasKey = isStringArray([entry.source, entry.id]) && entry.source && entry.id;
    const isValid = hasKey && isStringArray(tags) && isStringArray([note]) && isStringArray(revisions);
    // A line that was made from an export has the UIDVALIDITY among its fields.
    if (typeof entry.fields?.uid_validity === "number") entry.uid_validity ||= entry.fields.uid_validity;
    return isValid ? { ...entry, tags: [...new Set(tags.map(normalizeTag))].filter(Boolean), note } : undefined;
  } catch {
    return undefined;
  }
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

/** @param {string} text */
export function parseReviewFile(text) {
  return text.split(/\r\n?|\n/).flatMap((line, index) => {
    const entry = line.trim() ? parseLine(line.trim()) : [];
    if (entry) return entry;
    throw new ReviewFileError(`Line ${index + 1} is not of the form {"source": "…", "id": "…", "tags": ["…"]}.`);
  });
}

/**
 * Returns entry as a new revision that follows all of earlierEntries.
 * @param {ReviewEntry} entry
 * @param {ReviewEntry[]} earlierEntries
 * @returns {ReviewEntry}
 */
export function addRevision(entry, ...earlierEntries) {
  const added = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
  const earlier = new Set(earlierEntries.flatMap(({ revisions = [] }) => revisions.slice(-MAX_REVISION_COUNT)));
  return { ...entry, revisions: [...earlier, added] };
}

/**
 * @param {ReviewEntry} left
 * @param {ReviewEntry} right
 */
function hasEqualTags(left, right) {
  return left.tags.length === right.tags.length && left.tags.every((tag) => right.tags.includes(tag));
}

/**
 * Returns the entry that replaces own. If neither is an edit of the other, it has the tags and the notes of both, and
 * CONFLICT_TAG if their tags differ.
 * @param {ReviewEntry} own
 * @param {ReviewEntry} loaded
 * @returns {ReviewEntry}
 */
export function mergeEntries(own, loaded) {
  const [ownLast, loadedLast] = [own, loaded].map(({ revisions }) => revisions?.at(-1) ?? "");
  const [ownNote, loadedNote] = [own, loaded].map(({ note }) => note ?? "");
  if (hasEqualTags(own, loaded) && ownNote === loadedNote && ownLast === loadedLast) return own;
  // A file that was edited by other means has the revisions of the entry that it was saved from.
  if (loaded.revisions?.includes(ownLast)) return loaded;
  if (own.revisions?.includes(loadedLast)) return own;
  const isConflict = own.tags.length > 0 && loaded.tags.length > 0 && !hasEqualTags(own, loaded);
  const tags = [...new Set([...own.tags, ...loaded.tags, ...(isConflict ? [CONFLICT_TAG] : [])])];
  const note = ownNote.includes(loadedNote) ? ownNote : [ownNote, loadedNote].filter(Boolean).join("\n\n");
  return addRevision({ ...loaded, ...own, tags, note }, own, loaded);
}
