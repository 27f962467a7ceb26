// Totals and hit counts after outages, drops and changes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const GROWING = { kind: "mail", row_count: 30, arrival_rows: 24, start_day: 0, day_count: 10 };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 120 },
    { name: "tickets", kind: "tickets", row_count: 120 },
    { name: "shrinking", kind: "mail", row_count: 120 },
    { name: "growing", ...GROWING },
    { name: "counting", ...GROWING, engine: { count: true } },
    { name: "archive", kind: "documents", row_count: 2000 },
  ],
});

/**
 * Returns the hit counts of the source details, once the sources have been asked for them.
 * @param {import("./search-page.js").SearchPage} user
 */
async function readHits(user) {
  await user.clickButton("Source details");
  await user.page.locator("#source-reports[aria-busy=false] li").first().waitFor();
  const hits = await user.page.locator("#source-reports dt:text-is('Hits') + dd").allTextContents();
  await user.pressKeys("Escape");
  return hits;
}

test("Count again counts every source from its start", async (context) => {
  await demo.startOutage(context, "mail");
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail", "shrinking"], order: "oldest" });
  await user.clickButton("Continue without it");
  await user.waitForText("mail could not be counted.");
  await demo.applyChange("shrinking", "deletion", "--offset", "60", "--count", "55");
  await demo.setFault("mail", "none");
  await user.clickButton("Count again");
  await user.waitForText("Recount");
  assert.equal(await user.page.locator("#total").textContent(), "185 rows in total");
});

test("after a drop, the total names what it lacks and the delivered rows are accounted for", async (context) => {
  const { rows, nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"], order: "newest" }, 200);
  const deliveredCount = rows.filter(({ source }) => source === "tickets").length;
  await demo.startOutage(context, "tickets");
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.clickButton("Continue without it");
  await user.clickButton("Drop it permanently");
  await user.waitForText("Recount");
  assert.equal(await user.page.locator("#total").textContent(), "120 rows without tickets");
  await user.waitForText(`These pages have ${deliveredCount} more rows than the count`);
  await user.waitForText(/^The count leaves out tickets/);
});

test("the hits of a source that the walk has finished follow the source", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["counting", "growing", "mail"], order: "oldest" });
  await user.waitForText("132 rows in total");
  await user.movePages(2);
  for (const name of ["counting", "growing"]) await demo.applyChange(name, "arrival", "--count", "9");
  assert.deepEqual(await readHits(user), ["15 (exact)", "6 (when counted)", "120 (when counted)"]);
  await user.waitForText("132 rows when counted");
  await user.clickButton("Recount");
  await user.waitForText("150 rows in total");
  assert.deepEqual(await readHits(user), ["15 (exact)", "15 (exact)", "120 (exact)"]);
});

test("a source whose count has failed is not listed as searched, although no page has named it", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["archive", "tickets"] }, 50);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Rows 51 to 100");
  await demo.startOutage(context, "tickets");
  await user.clickButton("Count all rows");
  await user.waitForText("tickets could not be counted.");
  await user.clickButton("Source details");
  await user.waitForText("1 source searched, 1 failed, 4 left out");
});

test("the source details have hits after a drop of the only source with a field of the query", async (context) => {
  const expectedCount = (await demo.fetchRows({ query: "*", sources: ["counting"] }, Infinity)).rows.length;
  await demo.startOutage(context, "tickets");
  const user = await openPage(context);
  await user.submitRequest({ query: "status:open OR time>1990-01-01", sources: ["counting", "tickets"] });
  await user.clickButton("Continue without it");
  await user.clickButton("Drop it permanently");
  await user.waitForText("End of results");
  assert.deepEqual(await readHits(user), [`${expectedCount} (exact)`]);
});

test("the source details of a page at a date count the whole search", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["counting"], order: "oldest" });
  const { rows } = await demo.fetchRows(request, Infinity);
  const { nextToken } = await demo.fetchRows({ ...request, start_time: String(rows[3].fields.time) }, 1);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("End of results");
  assert.deepEqual(await readHits(user), [`${rows.length} (exact)`]);
});
