// A multi-value register: it keeps each value that no later edit has replaced. joinRegisters is commutative,
// associative and idempotent, so copies converge in any order of exchanges.

/**
 * @typedef {Record<string, number>} Clock By writer, the counter of the last edit that is known.
 * @typedef {{writer: string, counter: number}} Edit
 */

/**
 * @template Value
 * @typedef {{clock: Clock, versions: (Edit & {value: Value})[]}} Register
 */

/** @type {Register<never>} */
export const EMPTY_REGISTER = { clock: {}, versions: [] };

/**
 * @param {Clock} clock
 * @param {Edit} edit
 */
export function includesEdit(clock, { writer, counter }) {
  return Object.hasOwn(clock, writer) && clock[writer] >= counter;
}

/** @param {Clock[]} clocks */
export function joinClocks(...clocks) {
  const entries = clocks.flatMap((clock) => Object.entries(clock));
  // Of the entries of one writer, the last one has the highest counter.
  entries.sort((left, right) => (left[0] === right[0] ? left[1] - right[1] : left[0] < right[0] ? -1 : 1));
  return Object.fromEntries(entries);
}

/**
 * Returns the register in which value has replaced the edits of clock.
 * @template Value
 * @param {Clock} clock
 * @param {Edit} edit
 * @param {Value} value
 * @returns {Register<Value>}
 */
export function buildRegister(clock, { writer, counter }, value) {
  return { clock: joinClocks(clock, { [writer]: counter }), versions: [{ writer, counter, value }] };
}

/**
 * @template Value
 * @param {Register<Value>} left
 * @param {Register<Value>} right
 * @returns {Register<Value>}
 */
export function joinRegisters(left, right) {
  /** @type {(edit: Edit, register: Register<Value>) => boolean} */
  const isReplaced = (edit, { clock, versions }) =>
    includesEdit(clock, edit) &&
    !versions.some(({ writer, counter }) => writer === edit.writer && counter === edit.counter);
  const versionsByText = new Map(
    [...left.versions, ...right.versions]
      .filter((version) => !isReplaced(version, left) && !isReplaced(version, right))
      .map((version) => [JSON.stringify([version.value, version.writer, version.counter]), version]),
  );
  const versions = [...versionsByText].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, version]) => version);
  return { clock: joinClocks(left.clock, right.clock), versions };
}
