// The cost, the timeout and the failures of the read that looks for arrivals on the last page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AUTOMATIC_COUNT_MILLISECONDS } from "../../static/assets/model/search-count.js";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: ["unchanged", "reviewed", "slow", "failing", "dropped"].map((name) => ({
    name,
    kind: "mail",
    row_count: 130,
    arrival_rows: 10,
  })),
});
const UNREAD_TITLE = "Some matching rows were not on these pages";
const INTERRUPTED_TITLE = "The check for new rows has not finished";

/**
 * Reports whether the request of route starts the first walk of a check.
 * @param {import("playwright-core").Route} route
 */
function isStartOfCheck(route) {
  const { query, read_mode } = route.request().postDataJSON();
  return Boolean(query) && !read_mode;
}

/**
 * Reads the first two of the three pages of sourceName, with a finished count.
 * @param {import("node:test").TestContext} context
 * @param {string} sourceName
 */
async function openSecondPage(context, sourceName) {
  const user = await openPage(context);
  await user.page.clock.install();
  await user.submitRequest({ sources: [sourceName], order: "newest" });
  await user.waitForText("120 rows in total");
  await user.movePages(1);
  await user.waitUntilPrefetched();
  return user;
}

test("the search is read again once for each count, however often its last page is shown", async (context) => {
  const user = await openSecondPage(context, "unchanged");
  let checkCount = 0;
  await user.page.route("**/v1/search*", (route) => {
    if (isStartOfCheck(route)) checkCount++;
    return route.continue();
  });
  for (const pageCount of [1, -1, 1]) {
    await user.movePages(pageCount);
    await user.waitUntilChecked();
  }
  assert.equal(checkCount, 1);
  await user.clickButton("Recount");
  await user.waitUntilChecked();
  assert.equal(checkCount, 2);
  assert.deepEqual(await user.listNoticeTitles(), []);
});

test("the last page reports an arrival until a page has shown it", async (context) => {
  const user = await openSecondPage(context, "reviewed");
  await demo.applyChange("reviewed", "arrival", "--count", "1");
  await user.movePages(1);
  await user.waitForText(UNREAD_TITLE);
  await user.movePages(-1);
  assert.deepEqual(await user.listNoticeTitles(), []);
  await user.movePages(1);
  await user.waitForText(UNREAD_TITLE);
  // The arrival is on the first page, or before it if its bookmark has a row list.
  await user.movePages(-3);
  await user.movePages(3);
  await user.waitForText("End of results");
  await user.waitUntilChecked();
  assert.equal(await user.page.locator("#notice-unread").count(), 0);
});

test("a slow check pauses at its timeout, and the user can continue and pause it", async (context) => {
  const user = await openSecondPage(context, "slow");
  await demo.applyChange("slow", "arrival", "--count", "1");
  let isHeld = true;
  await user.page.route(
    "**/v1/search*",
    (route) => (isHeld && route.request().postDataJSON().query) || route.continue(),
  );
  await user.movePages(1);
  await user.page.clock.fastForward(AUTOMATIC_COUNT_MILLISECONDS);
  assert.deepEqual(await user.listNoticeTitles(), [INTERRUPTED_TITLE]);
  await user.clickButton("Continue the check");
  await user.page.clock.fastForward(AUTOMATIC_COUNT_MILLISECONDS);
  await user.clickButton("Pause the check");
  isHeld = false;
  await user.clickButton("Continue the check");
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), [UNREAD_TITLE]);
});

test("a check whose source fails is reported as unfinished", async (context) => {
  const user = await openSecondPage(context, "failing");
  await demo.applyChange("failing", "arrival", "--count", "1");
  await user.page.route("**/v1/search*", async (route) => {
    if (isStartOfCheck(route)) {
      // The revalidation of the last page runs beside the check, and must not fail.
      await user.waitUntilLoaded();
      await demo.startOutage(context, "failing");
    }
    await route.continue();
  });
  await user.movePages(1);
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), [INTERRUPTED_TITLE]);
  await demo.setFault("failing", "none");
  await user.clickButton("Continue the check");
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), [UNREAD_TITLE]);
});

test("a search that has dropped its only source has nothing to check", async (context) => {
  const user = await openPage(context);
  await demo.startOutage(context, "dropped");
  await user.submitRequest({ sources: ["dropped"], order: "newest" });
  await user.clickButton("Continue without it");
  await user.waitForText("Only unavailable sources remain");
  await user.page.reload();
  await user.clickButton("Drop it permanently");
  await user.waitForText("0 rows without dropped");
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), ["This page is incomplete"]);
});
