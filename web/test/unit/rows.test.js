import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { findRecordUrl } from "../../static/assets/model/citation.js";
import { parseFileName } from "../../static/assets/model/client.js";
import { CopyIndex } from "../../static/assets/model/copies.js";
import { formatNames, formatRowRange, formatTime } from "../../static/assets/model/format.js";
import { Highlighter } from "../../static/assets/model/highlight.js";
import { parseLosslessJson } from "../../static/assets/model/json.js";
import { abridgeText, summarizeRow } from "../../static/assets/model/row-summary.js";

const TEXT = { type: "text", pushdown: "none" };
const KEYWORD = { type: "keyword", pushdown: "none" };
const FIELDS = { subject: TEXT, body: TEXT, note: TEXT, to_name: TEXT, from: KEYWORD, to: KEYWORD, tag: KEYWORD };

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
  for (const { term, marked, query, ...options } of cases) {
    const text = marked.replace(/[[\]]/g, "");
    const ranges = createHighlighter({ text: term, ...options }).bindField("mail", "body")(text);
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
  assert.equal(formatRowRange(650, 45, 695), "Rows 651 to 695 of 695");
  for (const [value, expected] of Object.entries({
    "2024-03-01T00:30:00.123456789+02:00": "2024-02-29 22:30 UTC",
    "2024-03-01T08:00:00.000-0130": "2024-03-01 09:30 UTC",
    "2024-03-01 08:00:00": "2024-03-01 08:00 UTC",
    "2024-03-01": "2024-03-01",
    "2024-13-01T00:00:00Z": "2024-13-01T00:00:00Z",
    "May 1": "May 1",
    "2024-02-30T10:00:00Z": "2024-02-30T10:00:00Z",
    "2024-03-01T24:00:00Z": "2024-03-01T24:00:00Z",
    "Fri, 1 Mar 2024 00:30:00 +0200 (EET)": "2024-02-29 22:30 UTC",
    "30 Feb 2024 00:30 GMT": "30 Feb 2024 00:30 GMT",
    1709245800: "2024-02-29 22:30 UTC",
    1709245800123: "2024-02-29 22:30 UTC",
  })) {
    assert.equal(formatTime(value, " UTC"), expected);
  }
});

test("a match in any field, element or part of a long value reaches the snippet", () => {
  const term = { text: "wire transfer" };
  assert.equal(formatSummary({ body: "none", note: ["a", "a wire transfer"] }, term)[2], "note: a [wire transfer]");
  assert.equal(formatSummary({ body: "none", tag: ["a", "b"] }, { field: "tag", text: "b" })[2], "tag: [b]");
  assert.equal(formatSummary({ body: "none", tag: "b" }, { text: "b" })[2], "none");
  for (const length of [19_990, 19_998, 20_000, 20_995, 500_000]) {
    assert.match(
      formatSummary({ body: `${"a ".repeat(length / 2)}wire transfer` }, term)[2],
      /^… .*\[wire transfer\]$/,
    );
  }
  assert.doesNotMatch(formatSummary({ body: `${"a ".repeat(9999)}rewire transfer` }, term)[2], /\[/);
});

test("a long value keeps its start and its later matches", () => {
  const text = `a zebra ${"lorem ".repeat(999)}zebra b zebra ${"ipsum ".repeat(999)}zebra`;
  const ranges = createHighlighter({ text: "zebra" }).bindField("mail", "body")(text);
  const parts = abridgeText({ text, ranges }, 4).map(formatMarks);
  assert.match(parts.join("|"), /^a \[zebra\]\|… (lorem ){5}\[zebra\] b \[zebra\] [a-z ]+\|… (ipsum ){5}\[zebra\]$/);
});

test("people are marked by address, domain and name", () => {
  const fields = { body: "none", to: ["a@x.example", "b@y.example"], to_name: ["Ann", "Dana Weiss"] };
  for (const [term, expected] of /** @type {[Api.Term, string][]} */ ([
    [{ field: "participants", text: "@Y.example" }, "to: [b@y.example]"],
    [{ field: "participants", text: "dana weiss" }, "to_name: [Dana Weiss]"],
    [{ field: "to", text: "weiss" }, "to_name: Dana [Weiss]"],
    [{ field: "to", text: "?@*.example", wildcard: true }, "to: [a@x.example]"],
    [{ text: "b@y.example" }, "to: [b@y.example]"],
    [{ field: "from", text: "weiss" }, "none"],
    [{ field: "participants", text: "@ann.example" }, "none"],
  ])) {
    assert.equal(formatSummary(fields, term)[2], expected);
  }
});

test("copies share a Message-ID and their content", () => {
  const rows = [
    ["<1>", "a"],
    [null, "a"],
    [" 1", "a"],
    ["1", "b"],
    [null, "a"],
  ].map(([message_id, text], index) => ({
    source: "mail",
    id: String(index),
    fields: { message_id, text },
  }));
  const index = new CopyIndex();
  const groups = index.groupRows(rows, 50);
  assert.deepEqual(
    groups.map((group) => group.rows.map(({ id }) => id).join()),
    ["0,2", "1", "3", "4"],
  );
  assert.equal(index.groupRows([{ ...rows[3], source: "other" }], 100)[0].earlierRowNumber, 54);
  assert.deepEqual(index.groupRows(rows, 50), groups);
});

test("only an HTTP or HTTPS value is a record's URL", () => {
  const urls = ["https://tracker.example/1", "javascript:void(0)", "/issues/1", "http://", null];
  assert.deepEqual(
    urls.map((URL) => findRecordUrl({ source: "", id: "", fields: { URL } })?.href),
    [urls[0], undefined, undefined, undefined, undefined],
  );
});

test("a download keeps the server's file name", () => {
  const headers = [
    "attachment; filename=1.eml",
    String.raw`attachment; filename="a; \"b\".eml"`,
    "attachment; filename*=utf-8''%C3%A9.eml",
    "",
  ];
  assert.deepEqual(headers.map(parseFileName), ["1.eml", 'a; "b".eml', "é.eml", ""]);
});
