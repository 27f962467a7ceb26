import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatNames, formatRowRange, formatTime } from "../../static/assets/model/format.js";
import { Highlighter } from "../../static/assets/model/highlight.js";
import { parseLosslessJson } from "../../static/assets/model/json.js";
import { summarizeRow } from "../../static/assets/model/row-summary.js";

const TEXT = { type: "text", pushdown: "none" };
const FIELDS = { subject: TEXT, body: TEXT, from: { type: "keyword", pushdown: "none" } };

/** @param {Api.Term[]} terms */
function createHighlighter(...terms) {
  return new Highlighter(terms, [{ name: "mail", type: "native", sortable: true, fields: FIELDS }]);
}

/** @param {import("../../static/assets/model/row-summary.js").MarkedText} markedText */
function formatMarks({ text, ranges }) {
  return ranges.reduceRight(
    (result, [start, end]) => `${result.slice(0, start)}[${result.slice(start, end)}]${result.slice(end)}`,
    text,
  );
}

/**
 * @param {Record<string, unknown>} fields
 * @param {Api.Term[]} terms
 */
function formatSummary(fields, ...terms) {
  const { title, author, snippet } = summarizeRow({ source: "mail", id: "7", fields }, createHighlighter(...terms));
  return [title, author, snippet].map(formatMarks);
}

test("highlighting follows the word and case rules of the query language", () => {
  const cases = JSON.parse(readFileSync(new URL("../word-rules.json", import.meta.url), "utf8"));
  for (const { term, prefix, marked } of cases) {
    const text = marked.replace(/[[\]]/g, "");
    const ranges = createHighlighter({ text: term, prefix }).bindField("mail", "body")(text);
    assert.equal(formatMarks({ text, ranges }), marked);
  }
});

test("a term marks only the fields that it searches", () => {
  const fields = { subject: "alice", from: "Alice", body: "alice" };
  assert.deepEqual(formatSummary(fields, { text: "alice" }), ["[alice]", "Alice", "[alice]"]);
  assert.deepEqual(formatSummary(fields, { field: "Body", text: "alice" }), ["alice", "Alice", "[alice]"]);
  assert.deepEqual(formatSummary(fields, { field: "from", text: "ali" }), ["alice", "Alice", "alice"]);
  assert.deepEqual(formatSummary(fields, { field: "from", text: "ali", prefix: true }), ["alice", "[Alice]", "alice"]);
  assert.deepEqual(formatSummary({ title: "alice" }, { text: "alice" }), ["alice", "", ""]);
});

test("overlapping terms give one mark", () => {
  assert.equal(formatSummary({ body: "a b c d" }, { text: "a b c" }, { text: "b" })[2], "[a b c] d");
});

test("the snippet starts shortly before the first match and is bounded", () => {
  const snippet = formatSummary({ body: `${"lorem\n".repeat(99)}zebra ${"😀".repeat(1e6)}` }, { text: "zebra" })[2];
  assert.match(snippet, /^… (lorem ){5}\[zebra\] (😀){90,120}$/u);
});

test("a summary is built from whatever fields a row has", () => {
  assert.deepEqual(formatSummary({}), ["Record 7", "", ""]);
  assert.deepEqual(formatSummary({ subject: " ", Title: "T", from: ["a", "b"], text: null, body: 5 }), [
    "T",
    "a, b",
    "5",
  ]);
  assert.deepEqual(formatSummary({ author: { name: "A" }, size: 0, time: 1, tags: [{ x: false }] }), [
    "Record 7",
    "A",
    "size: 0 · tags: false",
  ]);
});

test("numbers keep their digits", () => {
  assert.deepEqual(parseLosslessJson(String.raw`[9007199254740993, -1.50, 1e400, 50, {"a\"1.0": "\\"}, 2.0]`), [
    "9007199254740993",
    "-1.50",
    "1e400",
    50,
    { 'a"1.0': "\\" },
    "2.0",
  ]);
  const text = "a\n".repeat(1 << 19);
  assert.equal(parseLosslessJson(JSON.stringify(text)), text);
});

test("row ranges, names and times are formatted", () => {
  assert.equal(formatRowRange(100_000, 50), "Rows 100,001 to 100,050");
  assert.equal(formatRowRange(50, 1), "Row 51");
  assert.equal(formatNames([..."abcde"]), "a, b, c and 2 more");
  assert.deepEqual(["2024-03-01T00:30:00.123456789+02:00", "2024-13-01T00:00:00Z", "May 1", 5].map(formatTime), [
    "2024-02-29 22:30",
    "",
    "",
    "",
  ]);
});
