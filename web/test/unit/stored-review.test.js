// The files in testdata/62fbb870 are what the page of that release has saved and stored, for the client address 192.0.2.7.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hashFields } from "../../static/assets/model/field-hashes.js";
import { Pass } from "../../static/assets/model/ledger/pass.js";
import { Review } from "../../static/assets/model/ledger/review.js";
import { parseReviewFile } from "../../static/assets/model/review-file.js";
import { getOwnerId, loadLegacyUserIds } from "../../static/assets/model/storage-owner.js";
import { TagStore } from "../../static/assets/model/tag-store.js";
import { expectKnownBug } from "../known-bug.js";
import { FakeLogStore } from "./fakes.js";

/** @param {string} name */
function readSample(name) {
  return readFileSync(new URL(`testdata/62fbb870/${name}`, import.meta.url), "utf8");
}

/** @param {string} text */
function parseLines(text) {
  const reviveWords = (/** @type {string} */ key, /** @type {any} */ value) =>
    key === "words" ? Uint32Array.from(value) : value;
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line, reviveWords));
}

const QUERY = "Zebra  fee";
/** @type {Api.Row[]} */
const ROWS = parseLines(readSample("rows.jsonl"));
const EXPECTED_LINES = [
  { source: "cases", id: "1", tags: ["responsive"], note: "", field_hashes: hashFields(ROWS[0]) },
  { source: "cases", id: "2", tags: [], note: "", by: "dana" },
  { source: "mail", id: "INBOX/1", uid_validity: 7, tags: ["hot", "Für Lee"], note: "call Dana" },
];
/** @type {Api.Session} */
const SESSION = { auth_mode: "none", user_id: "192.0.2.7" };
const MOVED_SESSION = { ...SESSION, user_id: "2001:db8::1" };

function loadStoredLogs() {
  return new FakeLogStore(parseLines(readSample("logs.jsonl")));
}

/**
 * @param {FakeLogStore} logStore
 * @param {Api.Session} session
 */
async function openTags(logStore, session) {
  const store = new TagStore(logStore, () => {});
  await store.open(getOwnerId(session), await loadLegacyUserIds(logStore, session));
  return store;
}

/**
 * @param {FakeLogStore} logStore
 * @param {Api.Session} session
 */
async function openReview(logStore, session, query = QUERY, scope = "the table cases") {
  const review = new Review(logStore, getOwnerId(session), query);
  await review.synchronize();
  await review.adoptLegacyLogs(await loadLegacyUserIds(logStore, session), query);
  review.setSources([{ name: "cases", scope, type: "postgres", sortable: true, fields: {} }]);
  return review;
}

/** @param {TagStore} store */
async function listSavedLines(store) {
  return parseLines((await store.formatFile()).join("")).map(({ history, ...line }) => line);
}

/**
 * Returns the numbers of new, gone and moved rows.
 * @param {Review} review
 * @param {Api.Row[]} rows
 */
function runPass(review, rows) {
  const pass = new Pass(review);
  pass.compareRows(rows, 0);
  const { goneCounts, movedCount } = pass.finish(["cases", "mail"], []);
  return [pass.foundRows.length, [...goneCounts.values()].reduce((sum, count) => sum + count, 0), movedCount];
}

test("a review file of 62fbb870 loads whole", async () => {
  const store = await openTags(new FakeLogStore(), SESSION);
  await store.mergeFile(parseReviewFile(readSample("review.jsonl")));
  assert.deepEqual(await listSavedLines(store), EXPECTED_LINES);
});

test("the stored tags of 62fbb870 load whole from any address, can be edited, and belong to no signed-in user", async () => {
  const logStore = loadStoredLogs();
  for (const session of [MOVED_SESSION, SESSION])
    assert.deepEqual(await listSavedLines(await openTags(logStore, session)), EXPECTED_LINES);
  assert.deepEqual((await openTags(logStore, { auth_mode: "oidc", user_id: "lee" })).listEntries(), []);

  (await openTags(logStore, SESSION)).setTag({ source: "cases", id: "1" }, "responsive", false);
  const store = await openTags(logStore, MOVED_SESSION);
  assert.equal(await store.mergeFile(parseReviewFile(readSample("review.jsonl"))), 0);
  assert.deepEqual(store.getEntry(ROWS[0]).tags, []);
  await store.clear();
  assert.deepEqual((await openTags(logStore, SESSION)).listEntries(), []);
});

test("a stored ledger of 62fbb870 loads whole from another address, and then under another spelling of its query", async () => {
  const logStore = loadStoredLogs();
  assert.deepEqual(runPass(await openReview(logStore, MOVED_SESSION), ROWS), [0, 0, 0]);
  const review = await openReview(logStore, MOVED_SESSION, "zebra AND fee");
  assert.equal(review.ledger.isRescoped("cases"), false);
  assert.ok((await openReview(logStore, SESSION, QUERY, "another table")).ledger.isRescoped("cases"));
  const changedRows = [ROWS[0], { ...ROWS[1], id: "3" }, ROWS[2], { ...ROWS[3], id: "Archive/1" }];
  assert.deepEqual(runPass(review, changedRows), [1, 1, 1]);
  assert.deepEqual(runPass(await openReview(logStore, SESSION), changedRows), [1, 1, 0]);
  await review.reset();
  assert.equal((await openReview(logStore, SESSION)).countRows(), 0);
});

test("a ledger file of 62fbb870 loads whole, and so does the file that is saved from it", async () => {
  const review = await openReview(new FakeLogStore(), SESSION);
  assert.equal(await review.loadFile(new File([readSample("ledger.json.txt")], "a.json")), ROWS.length);
  const other = await openReview(new FakeLogStore(), MOVED_SESSION);
  await other.loadFile(new File([await review.formatFile()], "b.json"));
  for (const each of [review, other]) assert.deepEqual(runPass(each, ROWS), [0, 0, 0]);
});

test("a stored ledger of 62fbb870 is found first under another spelling of its query", async () => {
  const review = await openReview(loadStoredLogs(), SESSION, "zebra fee");
  await expectKnownBug("the ledger is empty", async (message) =>
    assert.ok(review.countRows() === ROWS.length, message),
  );
});

test("a row that both a ledger of 62fbb870 and a later one have counts once", async () => {
  const review = await openReview(new FakeLogStore(), SESSION);
  review.recordRows([{ ...review.ledger.identifyRow(ROWS[0]), row: ROWS[0] }]);
  await review.loadFile(new File([readSample("ledger.json.txt")], "a.json"));
  await expectKnownBug("the row counts twice before it is read again", async (message) =>
    assert.ok(review.countRows() === ROWS.length, message),
  );
  assert.deepEqual(runPass(review, ROWS), [0, 0, 0]);
  assert.equal(review.countRows(), ROWS.length);
  await review.synchronize();
  const reopened = await openReview(/** @type {FakeLogStore} */ (review.store), SESSION);
  assert.deepEqual([reopened.countRows(), runPass(reopened, ROWS.slice(1))], [ROWS.length, [0, 1, 0]]);
});
