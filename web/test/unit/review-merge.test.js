// Tags and notes across tabs, failed writes and exchanges of files.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hashFields } from "../../static/assets/model/field-hashes.js";
import { parseReviewFile, ReviewFileError } from "../../static/assets/model/review-file.js";
import { describeTagStorage } from "../../static/assets/model/review-notices.js";
import { TagStore } from "../../static/assets/model/tag-store.js";
import { createRandom, FakeLogStore, waitUntilIdle } from "./fakes.js";

const ROW = { source: "mail", id: "1" };
const PLAIN_LINE = JSON.stringify({ ...ROW, tags: ["responsive"] });

async function openTab(logStore = new FakeLogStore()) {
  const store = new TagStore(logStore, () => {});
  await store.open("user");
  return store;
}

/** @param {TagStore} store */
async function saveFile(store) {
  return (await store.formatFile()).join("");
}

/**
 * @param {TagStore} store
 * @param {string} text
 */
function loadFile(store, text) {
  return store.mergeFile(parseReviewFile(text));
}

/** @param {TagStore[]} stores */
async function exchangeFiles(...stores) {
  const files = await Promise.all(stores.map(saveFile));
  for (const store of stores) for (const text of files) await loadFile(store, text);
}

for (const noteCount of [0, 1, 60]) {
  test(`a removed tag stays removed after ${noteCount} edits of the note on each side`, async () => {
    const stores = [await openTab(), await openTab()];
    for (const store of stores) {
      await loadFile(store, PLAIN_LINE);
      for (let index = 0; index < noteCount; index++) store.setNote(ROW, `note ${index}`);
    }
    stores[0].setTag(ROW, "responsive", false);
    await exchangeFiles(...stores);
    for (const store of stores) {
      await loadFile(store, PLAIN_LINE);
      assert.deepEqual(store.getEntry(ROW).tags, []);
    }
  });
}

test("notes that differ are each kept once and listed, also if one contains the other", async () => {
  const stores = [await openTab(), await openTab()];
  stores[0].setNote(ROW, "not privileged");
  stores[1].setNote(ROW, "privileged");
  for (let round = 0; round < 3; round++) await exchangeFiles(...stores);
  for (const store of stores) assert.equal(store.listCombinedNotes()[0].note, "not privileged\n\nprivileged");
  stores.forEach((store, index) => store.setNote(ROW, `${store.getEntry(ROW).note}\n\nreply ${index}`));
  await exchangeFiles(...stores);
  assert.equal(stores[1].getEntry(ROW).note, "not privileged\n\nprivileged\n\nreply 0\n\nreply 1");
});

test("an edit of a saved file by another program replaces what the file had, and a reformatting is no edit", async () => {
  const store = await openTab();
  store.setTag(ROW, "hot", true, { ...ROW, fields: { text: "a", subject: "b" } });
  const line = JSON.parse(await saveFile(store));
  const field_hashes = Object.fromEntries(Object.entries(line.field_hashes).reverse());
  await loadFile(store, JSON.stringify({ ...line, tags: ["privileged"], by: "lee" }));
  await loadFile(store, JSON.stringify({ ...line, field_hashes }));
  const { tags, by } = JSON.parse(await saveFile(store));
  assert.deepEqual([tags, by], [["privileged"], "lee"]);
});

test("a tab that has not read another's changes erases none of them", async () => {
  const logStore = new FakeLogStore();
  const [first, second, third] = [await openTab(logStore), await openTab(logStore), await openTab(logStore)];
  first.setNote(ROW, "first");
  first.setTag(ROW, "hot", true);
  second.setTag(ROW, "responsive", true);
  const baseClock = third.getNoteClock(ROW);
  await third.synchronize();
  third.setNote(ROW, "third", baseClock);
  for (const tab of [first, second, third, await openTab(logStore)]) {
    await tab.synchronize();
    assert.deepEqual(tab.getEntry(ROW), { ...ROW, tags: ["hot", "responsive"], note: "first\n\nthird" });
  }
});

test("a change that the store has refused is reported, and is stored with the next one", async () => {
  const logStore = new FakeLogStore();
  const store = await openTab(logStore);
  logStore.isFull = true;
  store.setTag(ROW, "hot", true);
  assert.match(await saveFile(store), /hot/);
  assert.match(describeTagStorage(store), /cannot store/);
  logStore.isFull = false;
  store.setNote({ ...ROW, id: "2" }, "later");
  await store.synchronize();
  assert.equal(describeTagStorage(store), "");
  assert.deepEqual((await openTab(logStore)).getEntry(ROW).tags, ["hot"]);
});

test("a browser that may evict the store asks for a save until the review is saved", async () => {
  const store = await openTab(Object.assign(new FakeLogStore(), { isPersistent: false }));
  store.setTag(ROW, "hot", true);
  await waitUntilIdle();
  assert.match(describeTagStorage(store), /Save the review/);
  store.recordSave();
  assert.equal(describeTagStorage(store), "");
});

test("a file that was saved before the review was cleared loads whole", async () => {
  const store = await openTab();
  store.setNote(ROW, "earlier");
  const text = await saveFile(store);
  await store.clear();
  store.setNote(ROW, "later");
  await loadFile(store, text);
  assert.equal(store.getEntry(ROW).note, "earlier\n\nlater");
});

test("an export is refused, and of its tagged lines only hashes are kept", async () => {
  const row = { ...ROW, fields: { text: "secret" } };
  assert.throws(() => parseReviewFile(JSON.stringify(row)), /not a review/);
  const store = await openTab();
  await loadFile(store, JSON.stringify({ ...row, tags: ["hot"] }));
  assert.doesNotMatch(await saveFile(store), /secret/);
  assert.deepEqual(store.getEntry(ROW).field_hashes, hashFields(row));
});

test("a damaged line is refused, or loads into a review that can be saved and loaded again", async () => {
  const stores = [await openTab(), await openTab()];
  stores.forEach((store, index) => (store.setTag(ROW, `tag ${index}`, true), store.setNote(ROW, `note ${index}`)));
  await exchangeFiles(...stores);
  const [text, random] = [await saveFile(stores[0]), createRandom(1)];
  for (let round = 0; round < 2000; round++) {
    const replacement = [null, 1, -1.5, "", "x", [], [null], {}, true][random(9)];
    let remainingCount = random(50);
    const damaged = JSON.stringify(JSON.parse(text), (_, value) => (remainingCount-- === 0 ? replacement : value));
    const store = await openTab();
    try {
      await loadFile(store, damaged);
    } catch (error) {
      assert.ok(error instanceof ReviewFileError, damaged);
    }
    assert.equal(await loadFile(store, await saveFile(store)), 0, damaged);
  }
});

/** @typedef {{field: "tags" | "note", values: string[], ancestors: Set<ModelEdit>}} ModelEdit */

/**
 * Asserts that store shows exactly the edits of known that no other edit of known has replaced.
 * @param {TagStore} store
 * @param {Set<ModelEdit>} known
 * @param {string} message
 */
function assertLatestEdits(store, known, message) {
  const latest = [...known].filter((edit) => ![...known].some(({ ancestors }) => ancestors.has(edit)));
  const [tagLists, noteLists] = ["tags", "note"].map((name) =>
    latest.filter(({ field }) => field === name).map(({ values }) => values.toSorted()),
  );
  const isDifferent = (/** @type {string[][]} */ lists) => new Set(lists.map(String)).size > 1;
  const expectedTags = new Set([...tagLists.flat(), ...(isDifferent(tagLists) ? ["conflict"] : [])]);
  const { tags, note } = store.getEntry(ROW);
  assert.deepEqual(tags.toSorted(), [...expectedTags].sort(), message);
  assert.deepEqual(note.split("\n\n").filter(Boolean).sort(), [...new Set(noteLists.flat())].sort(), message);
  if (isDifferent(noteLists)) assert.equal(store.listCombinedNotes().length, 1, message);
}

test("random edits, reloads and exchanges keep exactly the latest edits, flag their differences, and converge", async () => {
  for (let seed = 1; seed <= 100; seed++) {
    const random = createRandom(seed * 7919);
    const reviewers = [];
    for (const logStore of [new FakeLogStore(), new FakeLogStore(), new FakeLogStore()])
      reviewers.push({ logStore, store: await openTab(logStore), known: /** @type {Set<ModelEdit>} */ (new Set()) });
    /** @type {{text: string, known: ModelEdit[]}[]} */
    const files = [{ text: PLAIN_LINE, known: [{ field: "tags", values: ["responsive"], ancestors: new Set() }] }];
    for (let step = 0; step < 60; step++) {
      const reviewer = reviewers[random(3)];
      const { store, known } = reviewer;
      const { tags, note } = store.getEntry(ROW);
      /** @type {(field: ModelEdit["field"], values: string[]) => unknown} */
      const recordEdit = (field, values) =>
        known.add({ field, values, ancestors: new Set([...known].filter((edit) => edit.field === field)) });
      const actions = [
        () => {
          const tag = ["responsive", "hot", "conflict"][random(3)];
          store.setTag(ROW, tag, !tags.includes(tag));
          recordEdit("tags", tags.includes(tag) ? tags.filter((other) => other !== tag) : [...tags, tag]);
        },
        () => {
          const paragraphs = [...note.split("\n\n").filter((text) => text && random(4) > 0), `note ${step}`];
          const kept = note && random(5) === 0 ? [] : paragraphs;
          store.setNote(ROW, kept.join("\n\n"));
          recordEdit("note", kept);
        },
        async () => files.push({ text: await saveFile(store), known: [...known] }),
        async () => {
          const file = files[random(files.length)];
          await loadFile(store, file.text);
          file.known.forEach((edit) => known.add(edit));
          assert.equal(await loadFile(store, file.text), 0, `seed ${seed}`);
        },
        async () => (reviewer.store = await openTab(reviewer.logStore)),
      ];
      await actions[[0, 1, 2, 2, 3, 3, 3, 4][random(8)]]();
      assertLatestEdits(reviewer.store, known, `seed ${seed}, step ${step}`);
    }
    const stores = reviewers.map(({ store }) => store);
    await exchangeFiles(...stores);
    const converged = await saveFile(stores[0]);
    await exchangeFiles(...stores.toReversed());
    for (const store of stores) assert.equal(await saveFile(store), converged, `seed ${seed}`);
  }
});

test("a note and a member that were added by hand to a file of 62fbb870 are kept in either order of loading", async () => {
  const line = { ...ROW, tags: ["hot"], revisions: ["a", "b"] };
  const edited = { ...line, note: "call Dana", by: "lee" };
  for (const lines of [
    [line, edited],
    [edited, line],
  ]) {
    const store = await openTab();
    for (const each of lines) await loadFile(store, JSON.stringify(each));
    const { tags, note, by } = JSON.parse(await saveFile(store));
    assert.deepEqual([tags, note, by, store.listCombinedNotes()], [["hot"], "call Dana", "lee", []]);
    await loadFile(store, JSON.stringify({ ...line, note: "", revisions: ["a", "b", "c"] }));
    assert.equal(store.getEntry(ROW).note, "");
  }
});

test("a read of one user's log that is under way does not reach the review of the next user", async () => {
  const logStore = new FakeLogStore();
  const [store, otherTab] = [await openTab(logStore), await openTab(logStore)];
  otherTab.setTag(ROW, "hot", true);
  const { read } = logStore;
  logStore.read = async (name, afterId) => {
    if (name.endsWith("user")) await waitUntilIdle();
    return read(name, afterId);
  };
  await Promise.all([store.synchronize(), store.open("lee")]);
  assert.deepEqual(store.listEntries(), []);
});
