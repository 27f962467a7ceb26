import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { listNameSuggestions } from "../../static/assets/model/completion.js";
import { splitQuery } from "../../static/assets/model/query-text.js";
import { compileRegex } from "../../static/assets/model/regex-ranges.js";
import { parseReviewFile, readTextFile } from "../../static/assets/model/review-file.js";
import { TagStore } from "../../static/assets/model/tag-store.js";
import { TermReport } from "../../static/assets/model/term-report.js";

const ROW = { source: "mail", id: "1" };

/** @param {{id: number, value: object}[]} records */
async function openTagStore(records = []) {
  const store = new TagStore(
    {
      append: async (_, value) => records.push({ id: records.length + 1, value: structuredClone(value) }),
      read: async (_, afterId) => records.slice(afterId),
      clear: async () => {},
      listNames: async () => [],
      requestPersistence: async () => true,
    },
    () => {},
  );
  await store.open("user");
  return store;
}

/**
 * @param {TagStore} from
 * @param {TagStore} to
 */
async function passFile(from, to) {
  return to.mergeFile(parseReviewFile((await from.formatFile()).join("")));
}

test("a colleague's edit replaces the entry that it was made from, and an older file changes nothing", async () => {
  const [own, colleague, archive] = [await openTagStore(), await openTagStore(), await openTagStore()];
  own.setTag(ROW, " Responsive ", true);
  await passFile(own, colleague);
  await passFile(own, archive);
  colleague.setTag(ROW, "responsive", false);
  assert.equal(await passFile(colleague, own), 1);
  assert.equal(await passFile(archive, own), 0);
  assert.deepEqual(own.getEntry(ROW).tags, []);
});

test("independent reviews of one row keep both results and are marked", async () => {
  const [own, colleague] = [await openTagStore(), await openTagStore()];
  own.setTag(ROW, "responsive", true);
  own.setNote(ROW, "mine");
  colleague.setTag(ROW, "privileged", true);
  colleague.setNote(ROW, "theirs");
  await passFile(colleague, own);
  const { tags, note } = own.getEntry(ROW);
  assert.deepEqual([tags, note], [["responsive", "privileged", "conflict"], "mine\n\ntheirs"]);
  own.setTag(ROW, "conflict", false);
  assert.equal(await passFile(colleague, own), 0);
});

test("two tabs save each other's tags, and a tag belongs to one UIDVALIDITY", async () => {
  /** @type {{id: number, value: object}[]} */
  const records = [];
  const [first, second] = [await openTagStore(records), await openTagStore(records)];
  first.setTag({ ...ROW, uid_validity: 1 }, "hot", true);
  second.setTag({ ...ROW, id: "2" }, "hot", true);
  await second.synchronize();
  assert.equal((await first.formatFile()).length, 2);
  assert.deepEqual(second.getEntry({ ...ROW, uid_validity: 2 }).tags, []);
});

test("a review file is read as editors save it, and an error names the line", async () => {
  const text = '\uFEFF{"source":"a","id":"1","tags":["x"],"by":"dana"}\r\n\r\n{"source":"a","id":"1"}\r\n';
  for (const encoding of /** @type {const} */ (["utf8", "utf16le"])) {
    const store = await openTagStore();
    await store.mergeFile(parseReviewFile(await readTextFile(new Blob([Buffer.from(text, encoding)]))));
    assert.deepEqual(store.listEntries(), [{ source: "a", id: "1", tags: [], note: "" }]);
  }
  assert.throws(() => parseReviewFile(`${text}{"source":"a","id":2}`), /Line 4/);
});

test("a term report continues a cut stream from its checkpoint", async () => {
  /** @type {object[]} */
  const requests = [];
  const counts = {
    counts_by_term: [{ term: "-a", count: 2, unique_count: 1 }],
    counts_by_source: { mail: 2, chat: 0, share: 0 },
    skipped_sources: [{ source: "logs" }],
    unavailable_sources: [{ source: "share" }],
  };
  const report = new TermReport(
    async (_, request, __, onLine) => {
      onLine(JSON.stringify(requests.push(request) === 1 ? { page_token: "t" } : { end: true, ...counts }));
    },
    () => {},
  );
  await report.start({ query: "*", terms: ["-a"] });
  assert.deepEqual(requests[1], { page_token: "t" });
  const formatCsv = (/** @type {"" | "source"} */ name) => report.formatCsv(name).replace(/"[\d:T-]{19}Z"/, "TIME");
  const columns = "count,unique_count,query,sources_searched,sources_not_searched,counted_at\r\n";
  assert.equal(formatCsv(""), `term,${columns}"'-a",2,1,"*","chat, mail","logs, share",TIME\r\n`);
  assert.equal(formatCsv("source"), `term,source,${columns}"","",0,0,"*","chat, mail","logs, share",TIME\r\n`);
});

test("a completed name is quoted, and the box hides the definitions of people", () => {
  const people = { listPeople: () => [{ name: "Dana Weiss", identifiers: ["dweiss"] }] };
  assert.equal(listNameSuggestions('a (person:"dana w)', 17, people, [])[0].text, 'a (person:"Dana Weiss")');
  assert.deepEqual(listNameSuggestions('"a person:d', 11, people, []), []);
  assert.deepEqual(splitQuery('(person:a) time>=2024-01-01 WITH {"a":["b"]}'), {
    text: "person:a",
    from: "2024-01-01",
    to: "",
  });
});

test("an expression is marked unless it could backtrack exponentially", () => {
  assert.deepEqual(compileRegex("de\\d{2}( ?\\d{4}){2}")("to DE89 3704 0044."), [[3, 17]]);
  for (const pattern of ["(a+)+$", "(a|a)*$", "(?P<x>a)"]) assert.deepEqual(compileRegex(pattern)("aaa"), []);
});

test("a tag keeps the hashes by which the export command recognizes the reviewed version", async () => {
  const path = new URL("../../../internal/cli/export/testdata/field_hashes.json", import.meta.url);
  const { field_hashes, ...row } = JSON.parse(readFileSync(path, "utf8"));
  const store = await openTagStore();
  store.setTag({ source: row.source, id: row.id }, "hot", true, row);
  store.setNote({ source: row.source, id: row.id }, "a note");
  assert.deepEqual(JSON.parse((await store.formatFile())[0]).field_hashes, field_hashes);
});

test("a line that was made from an export tags no mail of another UIDVALIDITY", async () => {
  const store = await openTagStore();
  await store.mergeFile(parseReviewFile(JSON.stringify({ ...ROW, tags: ["hot"], fields: { uid_validity: 7 } })));
  assert.deepEqual(
    [7, 8].map((uid_validity) => store.getEntry({ ...ROW, uid_validity }).tags),
    [["hot"], []],
  );
});
