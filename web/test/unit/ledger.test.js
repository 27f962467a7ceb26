import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { RepeatFilter } from "../../static/assets/model/export/repeat-filter.js";
import { LedgerFileError, MAX_LEDGER_FILE_BYTES } from "../../static/assets/model/ledger/ledger-file.js";
import { Ledger } from "../../static/assets/model/ledger/ledger.js";
import { Pass } from "../../static/assets/model/ledger/pass.js";
import { Review } from "../../static/assets/model/ledger/review.js";
import { FakeLogStore } from "./fakes.js";

/**
 * @param {Api.Row[]} rows
 * @param {import("../../static/assets/model/ledger/review.js").LogStore} store
 */
function createReview(rows, store = new FakeLogStore(), userId = "dana", query = "zebra") {
  const review = new Review(store, userId, query);
  review.recordRows(rows.map((row) => ({ ...review.ledger.identifyRow(row), row })));
  return review;
}

/** @param {string[]} ids */
function createRows(...ids) {
  return ids.map((id) => ({ source: "cases", id, fields: { text: `secret text of ${id}` } }));
}

/**
 * @type {{name: string, stored: Api.Row[], pass: Api.Row[], added: number[], missing: number[], moved_row_count: number,
 *   unsearched_sources?: string[], rescoped_sources?: string[]}[]} The tests of the Go package read the same file.
 */
const PASSES = JSON.parse(
  readFileSync(new URL("../../../internal/ledger/testdata/passes.json", import.meta.url), "utf8"),
);

for (const { name, stored, pass: rows, unsearched_sources = [], rescoped_sources = [], ...expected } of PASSES) {
  test(`a pass: ${name}`, async () => {
    for (const responses of [[rows], rows.map((row) => [row])]) {
      const store = new FakeLogStore();
      const review = createReview(stored, store);
      for (const source of rescoped_sources) review.ledger.markRescoped(source);
      const pass = new Pass(review);
      responses.forEach((response, index) => pass.compareRows(response, index));
      const names = [...new Set([...stored, ...rows].map(({ source }) => source))];
      const { goneCounts, movedCount } = pass.finish(names, unsearched_sources);
      const formatRows = (/** @type {Api.Row[]} */ list) => list.map(({ source, id }) => `${source} ${id}`).sort();
      assert.deepEqual(
        formatRows(pass.foundRows.map(({ row }) => row)),
        formatRows(expected.added.map((index) => rows[index])),
      );
      const goneNames = [...goneCounts].flatMap(([source, count]) => Array(count).fill(source));
      assert.deepEqual(goneNames.sort(), expected.missing.map((index) => stored[index].source).sort());
      assert.equal(movedCount, expected.moved_row_count);

      review.recordRows(pass.foundRows);
      await review.synchronize();
      const reopened = createReview([], store);
      for (const source of rescoped_sources) reopened.ledger.markRescoped(source);
      await reopened.synchronize();
      const secondPass = new Pass(reopened);
      secondPass.compareRows(rows, 0);
      const second = secondPass.finish(names, unsearched_sources);
      assert.deepEqual([secondPass.foundRows, second.movedCount, second.goneCounts], [[], 0, goneCounts]);
    }
  });
}

test("a million mails of 1,000 sources take at most 32 MB", (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const measureBytes = () => {
    // The second collection waits for the first to free its array buffers.
    collectGarbage();
    collectGarbage();
    return process.memoryUsage().heapUsed + process.memoryUsage().arrayBuffers;
  };
  const names = Array.from({ length: 1000 }, (_, index) => `mail-${index}`);
  /** @param {number} index */
  const buildIdentity = (index) => ({
    source: names[index % names.length],
    entry: Uint32Array.of(Math.imul(index, 0x9e3779b1), index, 0, 7, index, index),
  });
  const initialBytes = measureBytes();
  const ledger = new Ledger("0123456789abcdef");
  for (let index = 0; index < 1e6; index++) ledger.addRow(buildIdentity(index));
  const byteCount = measureBytes() - initialBytes;
  context.diagnostic(`byteCount is ${byteCount}`);
  assert.ok(byteCount > 24e6 && byteCount <= 32e6, `byteCount is ${byteCount}`);
  assert.equal(ledger.entryCount, 1e6);
  assert.ok(ledger.hasRow(buildIdentity(999_999)) && !ledger.hasRow(buildIdentity(1e6)));
});

test("two tabs add to one review, which is separate from those of other users and queries", async () => {
  const store = new FakeLogStore();
  const tabs = [createReview(createRows("1", "2"), store), createReview(createRows("2", "3"), store)];
  const others = [createReview([], store, "lee"), createReview([], store, "dana", "heron")];
  for (const review of [...tabs, ...tabs, ...others]) await review.synchronize();
  assert.deepEqual(
    [...tabs, ...others].map((review) => review.countRows()),
    [3, 3, 0, 0],
  );
  await tabs[0].reset();
  await tabs[1].synchronize();
  assert.equal(tabs[1].countRows(), 0);
});

test("a ledger file holds no content, and loads as an editor may have saved it", async () => {
  const text = await createReview(createRows("case-1", "case-2")).formatFile();
  assert.doesNotMatch(text + atob(JSON.parse(text).sources[0].entries), /secret|case-|zebra|dana/);
  for (const variant of [text, `\ufeff${JSON.stringify(JSON.parse(text), null, 2).replaceAll("\n", "\r\n")}`]) {
    const review = createReview(createRows("case-2", "case-3"));
    assert.equal(await review.loadFile(new File([variant], "a.json")), 1);
    assert.ok(review.ledger.hasRow(review.ledger.identifyRow(createRows("case-1")[0])));
  }
});

test("a foreign, truncated or altered ledger file is refused by name, and adds nothing", async () => {
  const rows = createRows("1", "2");
  const text = await createReview(rows).formatFile();
  const review = createReview([]);
  /**
   * @param {Parameters<Review["loadFile"]>[0]} file
   * @param {RegExp} reason
   */
  const assertRefusal = (file, reason) =>
    assert.rejects(
      review.loadFile(file),
      (error) => error instanceof LedgerFileError && /^a\.json /.test(error.message) && reason.test(error.message),
    );
  for (const [content, reason] of /** @type {const} */ ([
    [await createReview(rows, undefined, "lee").formatFile(), /another user/],
    [await createReview(rows, undefined, "dana", "heron").formatFile(), /another query/],
    [text.replace("ledger/2", "ledger/3"), /version/],
    ["source,id\r\n", /not a ledger/],
    ["", /not a ledger/],
  ])) {
    await assertRefusal(new File([content], "a.json"), reason);
  }
  await assertRefusal({ name: "a.json", size: MAX_LEDGER_FILE_BYTES + 1, text: assert.fail }, /larger than/);
  for (let index = 0; index < text.length - 1; index++) {
    const altered = text.slice(0, index) + (text[index] === "1" ? "2" : "1") + text.slice(index + 1);
    for (const content of [altered, text.slice(0, index)]) await assertRefusal(new File([content], "a.json"), /./);
  }
  assert.equal(review.countRows(), 0);
});

test("an export keeps the mark of a row only if it may have that row under another id", () => {
  const filter = new RepeatFilter();
  /** @param {Api.Row[]} rows */
  const selectRows = (...rows) =>
    filter.selectNewRows(rows.map((row) => ({ row, json: JSON.stringify(row) }))).map(({ json }) => JSON.parse(json));
  const [first, second] = createRows("1", "2");
  const mail = { source: "mail", id: "1", fields: { uid_validity: 5, may_repeat: true } };
  const markRow = (/** @type {Api.Row} */ row) => ({ ...row, may_repeat: true });
  assert.deepEqual(selectRows(first, mail), [first, mail]);
  const otherMail = markRow({ ...mail, fields: { uid_validity: 6 } });
  assert.deepEqual(selectRows(markRow(first), markRow(second), markRow(mail), otherMail, second), [second, otherMail]);
  assert.deepEqual([filter.droppedCount, [...filter.unmarkedCounts]], [3, [["cases", 1]]]);
  filter.ledger.markRescoped("cases");
  const otherRecord = markRow({ ...first, fields: { text: "another record" } });
  assert.deepEqual(selectRows(markRow(first), otherRecord), [otherRecord]);
});

test("an export keeps and marks a row that repeats an id with other fields", () => {
  const [first] = createRows("1");
  const other = { ...first, fields: { text: "another record" } };
  const rows = [first, other, first, other].map((row) => ({ row, json: JSON.stringify(row) }));
  assert.deepEqual(
    new RepeatFilter().selectNewRows(rows).map(({ json }) => JSON.parse(json)),
    [first, { ...other, may_repeat: true }],
  );
});

test("a source is rescoped once its ids are redefined, and not when its scope gains their hash", () => {
  const { ledger } = new RepeatFilter();
  const results = ["", "#ids:0a1b2c3d", "#ids:0a1b2c3d", "#ids:1a1b2c3d"].map((remark) => {
    ledger.recordScopes([{ name: "cases", scope: `the table a on b${remark}` }]);
    return ledger.isRescoped("cases");
  });
  assert.deepEqual(results, [false, false, false, true]);
});
