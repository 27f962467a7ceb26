import assert from "node:assert/strict";
import { test } from "node:test";
import { Pager } from "../../static/assets/model/pager.js";
import { PreviousTokenStore } from "../../static/assets/model/previous-token-store.js";
import { ReadPageStore } from "../../static/assets/model/read-page-store.js";
import { detectRecoveredSources } from "../../static/assets/model/scan-progress.js";
import {
  CACHED_SCREEN_COUNT,
  MAX_SCREEN_AGE_MILLISECONDS,
  MAX_VOLATILE_AGE_MILLISECONDS,
} from "../../static/assets/model/screen-cache.js";
import { FakeServer, FakeStorage, listIds, waitUntilIdle } from "./fakes.js";

/** A browser tab: its history and session storage outlive a reload of the pager. */
class FakeTab {
  server = new FakeServer(100_000);
  storage = new FakeStorage();
  database = new Map();
  /** @type {(import("../../static/assets/model/address.js").Position | undefined)[]} */
  entries = [undefined];
  pager = this.#createPager();

  #createPager() {
    return new Pager({
      fetchPage: this.server.fetchPage,
      previousTokens: new PreviousTokenStore({
        get: async (key) => this.database.get(key),
        set: async (key, value) => void this.database.set(key, value),
      }),
      readPages: new ReadPageStore(this.storage),
      onChange: () => {},
      address: {
        readPosition: () => this.entries.at(-1),
        pushPosition: (position) => this.entries.push(position),
        replacePosition: (position) => this.entries.splice(-1, 1, position),
      },
    });
  }

  /** @param {"search" | "next" | "previous" | "back" | "reload"} action */
  async perform(action) {
    if (action === "search") this.pager.open({ query: "*" });
    if (action === "next") this.pager.move(1);
    if (action === "previous") this.pager.move(-1);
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
  tab.pager.move(1);
  tab.assertScreen(50);
  tab.pager.move(-1);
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
    const screenCount = 60 * CACHED_SCREEN_COUNT;
    for (let index = 0; index < screenCount; index++) await tab.perform("next");
    await tab.perform("reload");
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

const OUTAGE = { complete: false, unavailable_sources: [{ source: "docs", code: "timeout", detail: "" }] };
const RECOVERED = { rows: listIds(0, 50).map((id) => ({ source: "docs", id, fields: {} })) };

/** @param {FakeTab} tab */
function listOutageNames(tab) {
  return tab.pager.screen?.listOutages().map(({ source }) => source);
}

test("every quick press moves one page, in both directions and after a reload", async () => {
  const tab = new FakeTab();
  await tab.perform("search");
  for (let index = 0; index < 30; index++) tab.pager.move(1);
  await waitUntilIdle();
  tab.assertScreen(1500);
  await tab.perform("reload");
  for (let index = 0; index < 20; index++) tab.pager.move(-1);
  await waitUntilIdle();
  tab.assertScreen(500);
});

test("a refusal discards the pending moves", async () => {
  const tab = new FakeTab();
  await tab.perform("search");
  tab.server.script = [{ code: "source_failed", detail: "" }];
  for (let index = 0; index < 5; index++) tab.pager.move(1);
  await waitUntilIdle();
  tab.pager.screen?.load();
  await waitUntilIdle();
  tab.assertScreen(100);
});

test("a page with other rows than were read says from where to review, however it is reached", async () => {
  for (const action of /** @type {const} */ (["reload", "back", "previous", "next"])) {
    const tab = new FakeTab();
    for (const step of /** @type {const} */ (["search", "next", "next", "next", "previous"])) await tab.perform(step);
    const changedToken = { reload: "100.2", back: "150.3", previous: "50.1", next: "150.3" }[action];
    tab.server.overridesByToken.set(changedToken, RECOVERED);
    await tab.perform("reload");
    if (action !== "reload") {
      assert.equal(tab.pager.reviewRow, undefined);
      await tab.perform(action);
    }
    assert.equal(tab.pager.reviewRow, Number.parseInt(changedToken) + 1, action);
  }
});

test("the notice of a change stays on the later pages that were read", async () => {
  const tab = new FakeTab();
  for (const step of /** @type {const} */ (["search", "next", "next"])) await tab.perform(step);
  tab.server.overridesByToken.set("50.1", RECOVERED);
  const reviewRows = [];
  for (const step of /** @type {const} */ (["reload", "previous", "next", "next"])) {
    await tab.perform(step);
    reviewRows.push(tab.pager.reviewRow);
  }
  assert.deepEqual(reviewRows, [undefined, 51, 51, undefined]);
});

test("an outage is reported until its source delivers, also on pages that do not name it", async () => {
  const tab = new FakeTab();
  tab.server.overridesByToken.set("0.0", OUTAGE).set("150.3", RECOVERED);
  for (const step of /** @type {const} */ (["search", "next", "reload", "next", "previous", "next"])) {
    await tab.perform(step);
    assert.deepEqual(listOutageNames(tab), ["docs"], step);
  }
  for (let index = 0; index < 2; index++) {
    await tab.perform("next");
    assert.deepEqual(listOutageNames(tab), []);
  }
});

test("an outage ends when its source advances without a match", async () => {
  const tab = new FakeTab();
  tab.server.overridesByToken.set("0.0", OUTAGE);
  for (const step of /** @type {const} */ (["search", "next"])) await tab.perform(step);
  for (const [advance, expected] of /** @type {const} */ ([
    [0, ["docs"]],
    [7, []],
  ])) {
    assert.ok(tab.pager.screen);
    await detectRecoveredSources(tab.pager.screen, async ({ page_token }) => {
      const rows_scanned = page_token === "50.1" ? 3 : 3 + advance;
      return {
        query: "*",
        order: "interleave",
        terms: [],
        sources: [{ source: "docs", searched: true, status: "active", rows_scanned }],
      };
    });
    assert.deepEqual(listOutageNames(tab), expected);
  }
});

test("a revalidation succeeds if an earlier outage is found to be over while it runs", async () => {
  const tab = new FakeTab();
  tab.server.overridesByToken.set("0.0", OUTAGE);
  for (const step of /** @type {const} */ (["search", "next"])) await tab.perform(step);
  assert.ok(tab.pager.revalidation);
  tab.pager.revalidation.start();
  tab.pager.screen?.markRecovered(["docs"]);
  await waitUntilIdle();
  assert.equal(tab.pager.revalidation?.buildNotice().title, undefined);
  assert.deepEqual(listOutageNames(tab), []);
});

test("a page that was prefetched during an outage is requested again", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  const tab = new FakeTab();
  tab.server.script = [OUTAGE, OUTAGE, RECOVERED];
  await tab.perform("search");
  context.mock.timers.tick(MAX_VOLATILE_AGE_MILLISECONDS + 1);
  await tab.perform("next");
  assert.deepEqual(listOutageNames(tab), []);
});

test("a tab that was left open requests its cached pages again", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  for (const action of /** @type {const} */ (["next", "previous", "back"])) {
    const tab = new FakeTab();
    for (const step of /** @type {const} */ (["search", "next"])) await tab.perform(step);
    context.mock.timers.tick(MAX_SCREEN_AGE_MILLISECONDS + 1);
    tab.server.script = [RECOVERED];
    await tab.perform(action);
    assert.deepEqual(tab.pager.screen?.rows, RECOVERED.rows, action);
  }
});

test("a source that one page lists as unverified stays so until the next search", async () => {
  const tab = new FakeTab();
  tab.server.script = [{ unverified_sources: ["docs"] }];
  for (const step of /** @type {const} */ (["search", "next"])) await tab.perform(step);
  assert.deepEqual([...tab.pager.unverifiedNames], ["docs"]);
  await tab.perform("search");
  assert.deepEqual([...tab.pager.unverifiedNames], []);
});

test("a restart on a full page applies from the next one", async () => {
  const tab = new FakeTab();
  tab.server.script = [OUTAGE];
  await tab.perform("search");
  tab.pager.restartSources(["docs"]);
  await waitUntilIdle();
  tab.assertScreen(50);
  assert.deepEqual(listOutageNames(tab), []);
  const restarts = tab.server.requests.filter(({ restart_sources }) => restart_sources);
  assert.deepEqual(
    restarts.map(({ page_token }) => page_token),
    ["50.1"],
  );
});
