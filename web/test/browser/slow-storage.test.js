// Paging while IndexedDB has not answered, as on a busy machine.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [{ name: "mail", kind: "mail", row_count: 300 }],
});

/**
 * Opens url. Each document of the page receives its IndexedDB connection only after a call of releaseDatabase.
 * @param {import("node:test").TestContext} context
 * @param {string} url
 */
async function openWithSlowDatabase(context, url) {
  const user = await openPage(context, "about:blank");
  await user.page.addInitScript(() => {
    const release = new Promise((resolve) => window.addEventListener("release-database", resolve));
    Object.defineProperty(IDBOpenDBRequest.prototype, "onsuccess", {
      set(handler) {
        this.addEventListener("success", () => release.then(handler));
      },
    });
  });
  await user.page.goto(url);
  return { user, releaseDatabase: () => user.page.evaluate(() => window.dispatchEvent(new Event("release-database"))) };
}

test("the page is marked as loading while Previous waits for IndexedDB", async (context) => {
  const { rows, nextToken } = await demo.fetchRows({ query: "*", order: "newest" }, 150);
  const { user, releaseDatabase } = await openWithSlowDatabase(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitUntilLoaded();
  await user.pressKeys("p");
  assert.equal(await user.page.locator("body.loading").count(), 1);
  await releaseDatabase();
  await user.waitUntilLoaded();
  assert.equal(await user.page.locator("#row-range").textContent(), "Rows 101 to 150");
  await user.assertRows("Rows 101 to 150", rows.slice(100));
});

test("Previous leads back in the mixed order after a reload that precedes the writes to IndexedDB", async (context) => {
  const { rows } = await demo.fetchRows({ query: "*" }, 50);
  const { user, releaseDatabase } = await openWithSlowDatabase(context, demo.url);
  await user.search("*");
  await user.movePages(2);
  await user.page.reload();
  await releaseDatabase();
  await user.movePages(-2);
  assert.deepEqual(await user.listNoticeTitles(), []);
  await user.assertRows("Rows 1 to 50", rows);
});

test("Previous works on a cached page that was read again before IndexedDB answered", async (context) => {
  const { rows, nextToken } = await demo.fetchRows({ query: "*", order: "newest" }, 100);
  const { user, releaseDatabase } = await openWithSlowDatabase(context, `${demo.url}/#page_token=${nextToken}`);
  await user.movePages(1);
  await user.movePages(-1);
  await releaseDatabase();
  await user.movePages(-1);
  await user.assertRows("Rows 51 to 100", rows.slice(50));
});
