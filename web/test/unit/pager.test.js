import assert from "node:assert/strict";
import { test } from "node:test";
import { CACHED_SCREEN_COUNT, Pager } from "../../static/assets/model/pager.js";
import { Trail } from "../../static/assets/model/trail.js";
import { FakeServer, FakeStorage, listIds, waitUntilIdle } from "./fakes.js";

/** A browser tab: its history and session storage outlive a reload of the pager. */
class FakeTab {
  server = new FakeServer(100_000);
  storage = new FakeStorage();
  /** @type {(Api.SearchRequest | undefined)[]} */
  entries = [undefined];
  pager = this.#createPager();

  #createPager() {
    return new Pager({
      fetchPage: this.server.fetchPage,
      trail: new Trail(this.storage),
      onChange: () => {},
      address: {
        readRequest: () => this.entries.at(-1),
        pushRequest: (request) => this.entries.push(request),
        replaceRequest: (request) => this.entries.splice(-1, 1, request),
      },
    });
  }

  /** @param {"search" | "next" | "previous" | "back" | "reload"} action */
  async perform(action) {
    if (action === "search") this.pager.open({ query: "*" });
    if (action === "next") this.pager.showNext();
    if (action === "previous") this.pager.showPrevious();
    if (action === "back") this.entries.pop();
    if (action === "reload") this.pager = this.#createPager();
    if (action === "back" || action === "reload") this.pager.restoreFromAddress();
    await waitUntilIdle();
  }

  /** @param {number} rowOffset */
  assertScreen(rowOffset) {
    assert.deepEqual(
      this.pager.screen?.rows.map(({ id }) => id),
      listIds(rowOffset, rowOffset + 50),
    );
    assert.equal(this.pager.screen?.rowOffset, rowOffset);
    assert.equal(this.entries.at(-1)?.page_token?.split(".")[0], String(rowOffset));
  }
}

test("Next and Previous show their rows without waiting for a response", async () => {
  const tab = new FakeTab();
  await tab.perform("search");
  assert.equal(tab.server.requests.length, 2);
  tab.pager.showNext();
  tab.assertScreen(50);
  tab.pager.showPrevious();
  tab.assertScreen(0);
  assert.equal(tab.pager.previousToken, undefined);
  assert.equal(tab.server.requests.length, 3);
});

test("a prefetch sends one request, and Next finishes its scan", async () => {
  const tab = new FakeTab();
  tab.server.script = [50, 3, 0, 3];
  await tab.perform("search");
  assert.equal(tab.server.requests.length, 2);
  await tab.perform("next");
  tab.assertScreen(50);
});

test("a failed prefetch is retried by Next", async () => {
  const tab = new FakeTab();
  tab.server.script = [50, { code: "overloaded", detail: "" }];
  await tab.perform("search");
  assert.equal(tab.pager.screen?.problem, undefined);
  await tab.perform("next");
  tab.assertScreen(50);
});

test("Previous leads to the first page opened, past the cache, a reload and a full storage", async () => {
  for (const isStorageFull of [false, true]) {
    const tab = new FakeTab();
    if (isStorageFull) tab.storage.maxItemCount = 3;
    tab.pager.open({ page_token: "1000.0" });
    await waitUntilIdle();
    const screenCount = 2 * CACHED_SCREEN_COUNT;
    for (let index = 0; index < screenCount; index++) await tab.perform("next");
    if (!isStorageFull) await tab.perform("reload");
    for (let index = screenCount - 1; index >= 0; index--) {
      await tab.perform("previous");
      tab.assertScreen(1000 + 50 * index);
    }
    assert.equal(tab.pager.previousToken, undefined);
  }
});

test("a new search discards the response to the last one, and replaces its history entry", async () => {
  const tab = new FakeTab();
  tab.server.script = [{ row_offset: 777 }];
  tab.pager.open({ query: "first" });
  await tab.perform("search");
  tab.assertScreen(0);
  assert.equal(tab.entries.length, 2);
});

test("random navigation over randomly split pages always shows the expected rows", async () => {
  let seed = 1;
  /** @param {number} bound */
  const drawInteger = (bound) => (seed = (seed * 48271) % 2147483647) % bound;
  const actions = /** @type {const} */ (["next", "next", "next", "previous", "previous", "back", "reload"]);
  const tab = new FakeTab();
  await tab.perform("search");
  const expectedOffsets = [0];
  for (let step = 0; step < 3000; step++) {
    tab.server.script = Array.from({ length: 4 }, () => [0, 0, 1, 17, 50][drawInteger(5)]);
    const action = actions[drawInteger(actions.length)];
    const offset = expectedOffsets.at(-1) ?? 0;
    if (action === "back" && expectedOffsets.length === 1) continue;
    if (action === "back") expectedOffsets.pop();
    if (action === "next") expectedOffsets.push(offset + 50);
    if (action === "previous" && offset > 0) expectedOffsets.push(offset - 50);
    await tab.perform(action);
    tab.assertScreen(expectedOffsets.at(-1) ?? 0);
  }
});
