// Pages that need several responses, and pages whose rows change between two visits.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SearchPage, setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 1000 },
    { name: "tickets", kind: "tickets", row_count: 300 },
    { name: "large", kind: "documents", row_count: 160, mean_row_bytes: 120_000 },
    { name: "shrinking", kind: "mail", row_count: 1000 },
    { name: "unseekable", kind: "mail", row_count: 1000, field_pushdown: { time: "none" }, ordered_by_time: true },
    { name: "growing", kind: "mail", row_count: 30_000, arrival_rows: 15_000, field_pushdown: { text: "none" } },
    { name: "early", kind: "mail", row_count: 70, start_day: 0, day_count: 10 },
  ],
});
const CHANGED_TITLE = "This page has changed since it was read";

/**
 * Opens a bookmark of request at rowOffset in a new browser profile.
 * @param {import("node:test").TestContext} context
 * @param {Api.SearchRequest} request
 * @param {number} rowOffset
 */
async function openBookmark(context, request, rowOffset) {
  const { nextToken } = await demo.fetchRows(request, rowOffset);
  return openPage(context, `${demo.url}/#page_token=${nextToken}`);
}

test("a previous page of several responses has its rows, and a click opens the row that it hits", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["large"], order: "newest" });
  const expectedRows = (await demo.fetchRows(request, 100)).rows.slice(50);
  const user = await openBookmark(context, request, 100);
  const continuation = user.page.waitForRequest((sent) => sent.postDataJSON()?.page_size < 50);
  await user.movePages(-1);
  await continuation;
  await user.assertRows("Rows 51 to 100", expectedRows);
  await user.rows.first().click();
  assert.equal(await user.detail.getByRole("heading").textContent(), expectedRows[0].fields.title);
  await user.page.reload();
  await user.assertRows("Rows 51 to 100", expectedRows);
});

test("pages that were read during an outage are marked as changed when other tokens lead to them", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["mail", "tickets"], order: "newest" });
  const { rows } = await demo.fetchRows(request, 300);
  const user = await openBookmark(context, request, 100);
  await user.waitForText("Rows 101 to 150");
  await user.waitUntilPrefetched();
  await demo.startOutage(context, "tickets");
  await user.page.clock.setFixedTime(Date.now() + 3_600_000);
  await user.clickButton("Next page");
  await user.clickButton("Continue without it");
  await user.movePages(1);
  await demo.setFault("tickets", "none");
  await user.page.goBack();
  await user.page.goBack();
  await user.movePages(-2);
  await user.page.reload();
  await user.movePages(2);
  assert.deepEqual(await user.listNoticeTitles(), []);
  for (const rowOffset of [150, 200]) {
    await user.movePages(1);
    await user.assertRows(`Rows ${rowOffset + 1} to ${rowOffset + 50}`, rows.slice(rowOffset, rowOffset + 50));
    assert.deepEqual(await user.listNoticeTitles(), [CHANGED_TITLE]);
  }
  await user.movePages(1);
  assert.deepEqual(await user.listNoticeTitles(), []);
});

test("a deletion on a page that was read is reported on the way back, and the notice survives a reload", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["shrinking"], order: "oldest" });
  await user.movePages(5);
  await demo.applyChange("shrinking", "deletion", "--offset", "110", "--count", "18");
  await user.page.reload();
  await user.movePages(-2);
  assert.deepEqual(await user.listNoticeTitles(), []);
  for (const step of [-1, 1]) {
    await user.movePages(step);
    await user.page.reload();
    await user.waitUntilLoaded();
    assert.deepEqual(await user.listNoticeTitles(), [CHANGED_TITLE]);
    await user.waitForText(/^Review from row 101 on/);
  }
});

test("Previous says that earlier rows are gone if it repeats the page that it left", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["unseekable"], order: "oldest" });
  await user.movePages(3);
  await demo.applyChange("unseekable", "retention", "--count", "300");
  await user.page.reload();
  await user.movePages(-1);
  assert.deepEqual(await user.listNoticeTitles(), [CHANGED_TITLE, "Earlier rows are gone"]);
  await user.waitForText(/this page repeats 50 rows/);
});

test("a bookmark of the only page does not pass for the whole result after arrivals", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "zebra", sources: ["growing"], order: "newest" });
  const user = await openPage(context);
  await user.submitRequest(request);
  await user.waitForText("End of results");
  const initialRowCount = await user.rows.count();
  await demo.applyChange("growing", "arrival", "--count", "5000");
  const { rows } = await demo.fetchRows(request, Infinity);
  await user.page.reload();
  await user.waitForText("End of results");
  assert.ok(await user.page.locator("#arrival-reminder").isVisible());
  await user.waitForText(`${rows.length} rows in total`);
  await user.waitForText(`The count has ${rows.length - initialRowCount} more rows than these pages`);
  await user.clickButton("Search again");
  await user.assertRows(`Rows 1 to ${rows.length} of ${rows.length}`, rows);
});

test("the address of a page that Previous has reached can continue without a source", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["mail", "tickets"], order: "newest" });
  const { rows } = await demo.fetchRows(request, 400);
  const user = await openBookmark(context, request, 250);
  await user.movePages(-1);
  await demo.startOutage(context, "tickets");
  const colleague = await openPage(context, user.page.url());
  await colleague.clickButton("Continue without it");
  await colleague.waitUntilLoaded();
  assert.deepEqual(await colleague.listNoticeTitles(), [CHANGED_TITLE, "This page is incomplete"]);
  const mailRows = rows.slice(200).filter(({ source }) => source === "mail");
  await colleague.assertRows("Rows 201 to 250", mailRows.slice(0, 50));
});

test("an outage ends when its source answers, although its rows are not due yet", async (context) => {
  await demo.startOutage(context, "early");
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail", "early"], order: "newest" });
  await user.clickButton("Continue without it");
  await user.movePages(1);
  await user.waitForText("1 of 2 sources searched");
  const url = user.page.url();
  await demo.setFault("early", "none");
  await user.movePages(2);
  await user.waitForText("2 sources searched");
  assert.deepEqual(await user.listNoticeTitles(), []);

  const colleague = await openPage(context, url.slice(0, url.indexOf("outage=early") + "outage=ear".length));
  await colleague.waitForText("Rows 51 to 100");
  assert.deepEqual(await colleague.listNoticeTitles(), [], "a truncated address must not name the source ear");
});

test("a month asks about the sources that cannot start at a date, also after an outage", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ sources: ["tickets", "unseekable"], order: "oldest" });
  await demo.startOutage(context, "tickets");
  const user = await openPage(context);
  await user.submitRequest(request);
  await user.clickButton("Continue without it");
  await user.waitForText("tickets could not be counted.");
  await demo.setFault("tickets", "none");
  await user.clickButton(/^Dec 2025/);
  await user.waitUntilLoaded();
  assert.deepEqual(await user.listNoticeTitles(), ["unseekable cannot start at a date"]);

  const body = JSON.stringify({ ...request, query: "*", start_time: "2025-12-01", allow_incomplete: true });
  const { page_token } = await (await fetch(`${demo.url}/v1/search`, { method: "POST", body })).json();
  await user.page.goto(`${demo.url}/#page_token=${page_token}`);
  await user.waitForText("End of results");
  assert.equal(await user.page.locator("#coverage").textContent(), "1 of 2 sources searched");
});

test("a drop on the last page survives a reload, and Previous and Next", async (context) => {
  await demo.startOutage(context, "tickets");
  const user = await openPage(context);
  await user.submitRequest({ sources: ["early", "tickets"] });
  await user.clickButton("Continue without it");
  await user.movePages(1);
  await user.clickButton("Drop it permanently");
  await user.waitForText("Rows 51 to 70 of 70");
  for (const stepCount of [0, 1]) {
    await user.movePages(-stepCount);
    await user.page.reload();
    await user.movePages(stepCount);
    assert.equal(await user.page.locator("#row-range").textContent(), "Rows 51 to 70 of 70");
  }
});

test("cached rows that cannot be read again are marked", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["tickets"] });
  await user.movePages(1);
  await demo.startOutage(context, "tickets");
  await user.movePages(-1);
  assert.deepEqual(await user.listNoticeTitles(), ["This page could not be read again"]);
  await demo.setFault("tickets", "none");
  await user.clickButton("Retry");
  await user.waitUntilLoaded();
  assert.deepEqual(await user.listNoticeTitles(), []);
});

test("a date range in place of a month stays within the user's range", async (context) => {
  for (const [order, month] of /** @type {const} */ ([
    ["newest", /^Aug 2024/],
    ["oldest", /^Mar 2024/],
  ])) {
    const user = await openPage(context);
    await user.submitRequest({ query: "(*) time>=2024-03-15 time<=2024-08-15", sources: ["unseekable"], order });
    await user.clickButton(month);
    await user.clickButton("Use a date range");
    assert.ok(await user.page.getByText("2024-03-15 to 2024-08-15").isVisible());
  }
});

test("neither Undo nor Delete loses a bookmark that another tab has saved under the name", async (context) => {
  const user = await openBookmark(context, { query: "*", sources: ["mail"] }, 50);
  const otherTab = new SearchPage(await user.page.context().newPage());
  await user.waitUntilLoaded();
  await otherTab.page.goto(user.page.url());
  await otherTab.movePages(1);
  await user.pressKeys("b", "x", "Enter", "y", "Enter");
  await user.clickButton("Delete x");
  await otherTab.pressKeys("b", "x", "Enter");
  await user.page.waitForFunction(() => localStorage.length === 2);
  await user.clickButton("Undo deleting x");
  await otherTab.pressKeys("y", "Enter");
  await otherTab.clickButton("replace it");
  await user.page.waitForFunction(() => localStorage["fedsearch.bookmark.y"].includes('"rowNumber":101'));
  await user.clickButton("Delete y");
  const entries = await user.page.evaluate(() => Object.entries(localStorage));
  assert.deepEqual(
    Object.fromEntries(entries.map(([key, value]) => [key.split(".")[2], JSON.parse(value).rowNumber])),
    { x: 101, "x (restored)": 51, y: 101 },
  );
});
