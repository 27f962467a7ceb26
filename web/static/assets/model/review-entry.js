// The state of one row in a review. Its tags and its note are separate registers, so an edit of one never writes the other.

import { buildRegister, EMPTY_REGISTER, includesEdit, joinRegisters } from "./register.js";

/**
 * @typedef {import("./address.js").RecordReference} RecordReference
 * @typedef {import("./register.js").Edit} Edit
 *
 * @typedef {{tags: string[], field_hashes?: Record<string, string>}} Decision field_hashes describes the row as it was
 *   when a tag last changed.
 *
 * @typedef {object} RowState
 * @property {RecordReference} reference
 * @property {import("./register.js").Register<Decision>} tags
 * @property {import("./register.js").Register<string>} note
 * @property {import("./register.js").Register<Record<string, unknown>>} members Those that other programs put in a line.
 *
 * @typedef {RecordReference & Decision & {note: string}} ReviewEntry What the user sees of a RowState.
 *
 * @typedef {Edit & {reference: RecordReference, tag: string, isSet: boolean, field_hashes?: Decision["field_hashes"]}} TagChange
 * @typedef {Edit & {reference: RecordReference, note: string, baseClock: import("./register.js").Clock}} NoteChange
 *   baseClock is that of the note which the user has edited.
 * @typedef {TagChange | NoteChange | {reference: RecordReference, state: RowState}} RowChange
 */

export const DEFAULT_TAGS = ["responsive", "not responsive", "privileged", "hot"];
export const CONFLICT_TAG = "conflict";
const PARAGRAPH_SEPARATOR = "\n\n";

/**
 * @param {RecordReference} reference
 * @returns {RowState}
 */
export function createRowState(reference) {
  return { reference, tags: EMPTY_REGISTER, note: EMPTY_REGISTER, members: EMPTY_REGISTER };
}

/**
 * Returns the tags of all versions, and CONFLICT_TAG if they differ.
 * @param {RowState["tags"]} register
 * @returns {Decision}
 */
export function combineDecisions({ versions }) {
  const decisions = versions.map(({ value }) => value);
  const union = new Set(decisions.flatMap(({ tags }) => tags));
  const hasConflict = decisions.some(({ tags }) => tags.length !== union.size);
  const tags = hasConflict ? new Set([...DEFAULT_TAGS.filter((tag) => union.has(tag)), ...union, CONFLICT_TAG]) : union;
  const field_hashes = decisions.find((decision) => decision.field_hashes)?.field_hashes;
  return { tags: [...tags], ...(field_hashes && { field_hashes }) };
}

/**
 * Returns the notes of all versions. A paragraph that several of them share appears once.
 * @param {RowState["note"]} register
 */
export function combineNotes({ versions }) {
  /** @type {string[]} */
  const paragraphs = [];
  for (const { value } of versions) {
    if (value) paragraphs.push(...value.split(PARAGRAPH_SEPARATOR).filter((text) => !paragraphs.includes(text)));
  }
  return paragraphs.join(PARAGRAPH_SEPARATOR);
}

/**
 * @param {RowState["members"]} register
 * @returns {Record<string, unknown>}
 */
export function combineMembers({ versions }) {
  return Object.fromEntries(versions.flatMap(({ value }) => Object.entries(value)));
}

/** @param {RowState} state */
export function hasConcurrentNotes({ note }) {
  return new Set(note.versions.map(({ value }) => value)).size > 1;
}

/**
 * @param {RowState} state
 * @returns {ReviewEntry}
 */
export function buildReviewEntry({ reference, tags, note }) {
  return { ...reference, ...combineDecisions(tags), note: combineNotes(note) };
}

/**
 * @param {RowState} left
 * @param {RowState} right
 * @returns {RowState}
 */
export function joinRowStates(left, right) {
  return {
    reference: { ...left.reference, ...right.reference },
    tags: joinRegisters(left.tags, right.tags),
    note: joinRegisters(left.note, right.note),
    members: joinRegisters(left.members, right.members),
  };
}

/**
 * Returns state after change. A change that state already includes has no effect.
 * @param {RowState} state
 * @param {RowChange} change
 * @returns {RowState}
 */
export function applyRowChange(state, change) {
  if ("state" in change) return joinRowStates(state, change.state);
  const edited = createRowState(change.reference);
  if ("note" in change) {
    edited.note = buildRegister(change.baseClock, change, change.note);
  } else if (!includesEdit(state.tags.clock, change)) {
    const decision = combineDecisions(state.tags);
    const tags = new Set(decision.tags);
    if (change.isSet) tags.add(change.tag);
    else tags.delete(change.tag);
    const field_hashes = change.field_hashes ?? decision.field_hashes;
    edited.tags = buildRegister(state.tags.clock, change, { tags: [...tags], ...(field_hashes && { field_hashes }) });
  }
  return joinRowStates(state, edited);
}

/** States by row. One id under two values of UIDVALIDITY names two messages. */
export class RowStateTable {
  /** @type {Map<string, RowState[]>} */
  #statesByKey = new Map();

  /** @param {RecordReference} reference */
  #locate({ source, id, uid_validity }) {
    const key = JSON.stringify([source, id]);
    const states = this.#statesByKey.get(key) ?? [];
    const index = states.findIndex(
      ({ reference }) => !reference.uid_validity || !uid_validity || reference.uid_validity === uid_validity,
    );
    return { key, states, index };
  }

  /**
   * @param {RecordReference} reference
   * @returns {RowState | undefined}
   */
  getState(reference) {
    const { states, index } = this.#locate(reference);
    return states[index];
  }

  /** @param {RowState[]} added */
  setStates(added) {
    for (const state of added) {
      const { key, states, index } = this.#locate(state.reference);
      states[index < 0 ? states.length : index] = state;
      this.#statesByKey.set(key, states);
    }
    return this;
  }

  listStates() {
    return [...this.#statesByKey.values()].flat();
  }
}
