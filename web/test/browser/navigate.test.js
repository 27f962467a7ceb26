// The total, the timeline, going to a date and going back from a bookmark.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const YEAR = { row_count: 3000, start_day: 0, day_count: 365 };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", ...YEAR, max_page_size: 100, engine: { count: true } },
    { name: "tickets", kind: "tickets", ...YEAR, time_unit: "24h" },
    { name: "wiki", kind: "documents", ...YEAR, pushdown: "none" },
  ],
});
const SEEKABLE = ["mail", "tickets"];

/** @param {Api.Order} order */
async function fetchAllRows(order) {
  return (await demo.fetchRows({ query: "*", sources: SEEKABLE, order }, Infinity)).rows;
}

/**
 * @param {import("node:test").TestContext} context
 * @param {string[]} sourceNames
 */
async function openSearch(context, sourceNames) {
  const user = await openPage(context);
  await user.selectSources(...sourceNames);
  await user.search("*");
  return user;
}

test("a lower bound is shown before the count, and the exact total and hits after it", async (context) => {
  const user = await openPage(context);
  const { interception } = await user.holdRequest("**/v1/count");
  await user.search("*");
  await user.waitForText("At least 50 rows");
  await interception;
  await user.clickButton("Pause the count");
  await user.clickButton("Count all rows");
  await user.waitForText("9,000 rows in total");
  await user.clickButton("Source details");
  await user.page.getByText("3,000 (exact)").nth(2).waitFor();
});

test("a click on the timeline goes to its month, and earlier rows stay reachable", async (context) => {
  const rows = await fetchAllRows("oldest");
  const start = rows.findIndex(({ fields }) => String(fields.time).startsWith("2021-06"));
  const juneCount = rows.filter(({ fields }) => String(fields.time).startsWith("2021-06")).length;
  const user = await openSearch(context, SEEKABLE);
  await user.waitForText("6,000 rows in total");
  let countRequestCount = 0;
  user.page.on("request", (request) => request.url().endsWith("/v1/count") && countRequestCount++);
  await user.clickButton(`Jun 2021: ${juneCount} rows`);
  await user.assertRows("Rows 1 to 50 from 2021-06-01", rows.slice(start, start + 50));
  assert.equal(await user.page.getByLabel("Order", { exact: true }).inputValue(), "oldest");
  await user.pressKeys("p", "p");
  await user.assertRows("Rows -100 to -51 from 2021-06-01", rows.slice(start - 100, start - 50));
  const colleague = await openPage(context, user.page.url());
  await colleague.assertRows("Rows -100 to -51 from 2021-06-01", rows.slice(start - 100, start - 50));
  await colleague.pressKeys("n", "n", "n");
  await colleague.assertRows("Rows 51 to 100 from 2021-06-01", rows.slice(start + 50, start + 100));
  await user.page.goBack();
  await user.waitForText("Rows -50 to -1 from 2021-06-01");
  await user.waitForText("6,000 rows in total");
  assert.equal(countRequestCount, 0);
});

test("a date includes its whole day in newest first, and one beyond the rows leads back", async (context) => {
  const rows = await fetchAllRows("newest");
  const start = rows.findIndex(({ fields }) => String(fields.time) < "2021-03-16");
  const user = await openSearch(context, SEEKABLE);
  await user.page.getByLabel("Order", { exact: true }).selectOption("Newest first");
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  await user.pressKeys("g");
  await user.page.keyboard.type("03152021\n");
  await user.assertRows("Rows 1 to 50 from 2021-03-15", rows.slice(start, start + 50));
  await user.page.getByLabel("Date to go to").fill("1999-01-01");
  await user.clickButton("Go to date");
  await user.waitForText("No rows on or before 1999-01-01");
  await user.clickButton("Previous page");
  await user.assertRows("Rows -50 to -1 from 1999-01-01", rows.slice(-50));
});

test("Previous leads from a bookmark to the first row", async (context) => {
  const { rows, nextToken } = await demo.fetchRows({ query: "*", sources: SEEKABLE, order: "newest" }, 120);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("At least 170 rows");
  await user.pressKeys("p");
  await user.assertRows("Rows 71 to 120", rows.slice(70));
  await user.pressKeys("p", "p");
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  await user.page.reload();
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  assert.equal(await user.page.getByRole("button", { name: "Previous page" }).isDisabled(), true);
  await user.clickButton("Count all rows");
  await user.waitForText("6,000 rows in total");
});

test("a source without a range on time is the stated reason against Previous and a date", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", order: "oldest" }, 100);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Rows 101 to 150");
  await user.clickButton("Previous page");
  await user.waitForText(/cannot be read backward, because it does not filter by time/);
  await user.waitForText("At least 150 rows");
  await user.page.getByLabel("Date to go to").fill("2021-02-01");
  await user.clickButton("Go to date");
  await user.waitForText("wiki cannot start at a date");
  await user.clickButton("Use a date range");
  await user.assertRows(
    "Rows 1 to 50",
    (await demo.fetchRows({ query: "time>=2021-02-01", order: "oldest" }, 50)).rows,
  );
  await user.waitForText("From 2021-02-01");
});

test("a count names a source that fails, and continues once it answers", async (context) => {
  const user = await openPage(context);
  await demo.setFault("wiki", "malformed_body");
  context.after(() => demo.setFault("wiki", "none"));
  await user.search("*");
  await user.clickButton("Continue without it");
  await user.waitForText("wiki could not be counted.");
  await user.waitForText("At least 6,000 rows");
  await demo.setFault("wiki", "none");
  // The source's circuit breaker may still be open for the first attempts.
  while (await user.page.getByRole("button", { name: "Count again" }).isVisible()) {
    await user.clickButton("Count again");
    await user.page.getByRole("button", { name: "Pause the count" }).waitFor({ state: "hidden" });
  }
  await user.waitForText("9,000 rows in total");
});
