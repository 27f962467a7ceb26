/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} type
 * @property {number} sourceCount The number of sources that declare the field.
 *
 * @typedef {object} Example
 * @property {string} query
 * @property {string} description
 */

/**
 * Lists the fields that sources declare, the most widely declared first.
 * @param {Api.SourceInfo[]} sources
 * @returns {Field[]}
 */
export function listFields(sources) {
  /** @type {Map<string, Field>} */
  const fields = new Map();
  for (const [name, { type }] of sources.flatMap((source) => Object.entries(source.fields))) {
    const field = fields.get(name) ?? { name, type, sourceCount: 0 };
    field.sourceCount++;
    fields.set(name, field);
  }
  return [...fields.values()].sort(
    (left, right) => right.sourceCount - left.sourceCount || left.name.localeCompare(right.name),
  );
}

/** @type {[type: string, buildExample: (fieldName: string) => Example][]} */
const EXAMPLE_BUILDERS = [
  ["text", () => ({ query: "invoice OR payment", description: "Either word, in any text field" })],
  ["text", (name) => ({ query: `${name}:"wire transfer"`, description: "A phrase in one field" })],
  ["keyword", (name) => ({ query: `${name}:a*`, description: "A value that starts with “a”" })],
  ["number", (name) => ({ query: `${name}>=1000`, description: "A number of at least 1,000" })],
  ["time", (name) => ({ query: `${name}>=2024-01-01`, description: "From a day on, in UTC" })],
];

/**
 * Lists example queries that are valid for fields.
 * @param {Field[]} fields
 * @returns {Example[]}
 */
export function listExamples(fields) {
  const examples = EXAMPLE_BUILDERS.flatMap(([type, buildExample]) => {
    const field = fields.find((candidate) => candidate.type === type);
    return field ? [buildExample(field.name)] : [];
  });
  return [...examples, { query: "*", description: "Every row" }];
}
