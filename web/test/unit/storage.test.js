import assert from "node:assert/strict";
import { test } from "node:test";
import { formatFragment, parseFragment } from "../../static/assets/model/address.js";
import { BookmarkStore } from "../../static/assets/model/bookmarks.js";
import { FakeStorage } from "./fakes.js";

test("a fragment holds the token and never the query", () => {
  const request = { page_token: "a-b_c", allow_incomplete: true };
  assert.deepEqual(parseFragment(formatFragment(request)), request);
  assert.equal(formatFragment({ query: "secret" }), "");
  for (const fragment of ["", "#", "#other", "#page_token=", "#%"]) assert.equal(parseFragment(fragment), undefined);
});

test("bookmarks are replaced by name, sorted, and separate from other keys", () => {
  const storage = new FakeStorage();
  storage.setItem("unrelated", "x");
  const store = new BookmarkStore(storage);
  for (const [name, token] of [
    ["case 10", "a"],
    ["case 9", "b"],
    ["case 10", "c"],
    ["old", "d"],
  ])
    store.saveBookmark({ name, token });
  store.deleteBookmark("old");
  assert.deepEqual(store.listBookmarks(), [
    { name: "case 9", token: "b" },
    { name: "case 10", token: "c" },
  ]);
});
