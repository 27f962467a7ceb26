// Rows that change behind the position.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 300 },
    { name: "tickets", kind: "tickets", row_count: 100 },
    { name: "replaced", kind: "mail", row_count: 130, arrival_rows: 10 },
    { name: "bookmarked", kind: "mail", row_count: 130, arrival_rows: 10 },
    { name: "early", kind: "mail", row_count: 40, arrival_rows: 10, start_day: 0, day_count: 10 },
  ],
});
const UNREAD_TITLE = "Some matching rows were not on these pages";

test("an unread page marks the rows that a recovery has displaced from an earlier page", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["mail", "tickets"], order: "newest" });
  const { rows } = await demo.fetchRows(request, 100);
  const readIds = (await demo.fetchRows({ ...request, sources: ["mail"] }, 50)).rows.map(({ id }) => id);
  const expectedMarks = rows.slice(50).map(({ source, id }) => source === "mail" && readIds.includes(id));
  assert.ok(expectedMarks.includes(true) && expectedMarks.includes(false));
  await demo.startOutage(context, "tickets");
  const user = await openPage(context);
  const listMarks = async () => (await user.rows.allTextContents()).map((text) => text.includes("May repeat"));
  await user.submitRequest(request);
  await user.clickButton("Continue without it");
  await user.waitForText("Rows 1 to 50");
  await demo.setFault("tickets", "none");
  await user.page.reload();
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  assert.ok(!(await listMarks()).includes(true));
  await user.movePages(1);
  assert.deepEqual(await listMarks(), expectedMarks);
  await user.page.reload();
  await user.assertRows("Rows 51 to 100", rows.slice(50));
  assert.deepEqual(await listMarks(), expectedMarks);
});

test("arrivals are reported although as many rows were deleted", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["replaced"], order: "newest" });
  const user = await openPage(context);
  await user.submitRequest(request);
  await user.movePages(2);
  await demo.applyChange("replaced", "deletion", "--offset", "100", "--count", "10");
  await demo.applyChange("replaced", "arrival", "--count", "10");
  await user.page.reload();
  await user.waitForText("Rows 101 to 120 of 120");
  await user.waitForText("120 rows in total");
  assert.ok(await user.page.locator("#arrival-reminder").isVisible());
  await user.waitForText(UNREAD_TITLE);
  await user.clickButton("Search again");
  await user.assertRows("Rows 1 to 50", (await demo.fetchRows(request, 50)).rows);
  assert.deepEqual(await user.listNoticeTitles(), []);
});

test("Recount reports one arrival among the rows that were read, although more rows were deleted", async (context) => {
  const user = await openPage(context);
  // The arrival is not in the first response.
  await user.page.route("**/v1/search*", (route) => {
    const body = route.request().postDataJSON();
    return route.continue({ postData: { ...body, page_size: Math.min(body.page_size, 10) } });
  });
  await user.submitRequest({ sources: ["early", "tickets"], order: "oldest" });
  await user.movePages(2);
  await user.waitForText("130 rows in total");
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), []);
  await demo.applyChange("early", "retention", "--count", "3");
  await demo.applyChange("early", "arrival", "--count", "1");
  await user.clickButton("Recount");
  await user.waitForText(UNREAD_TITLE);
  assert.deepEqual(await user.listNoticeTitles(), ["These pages have 2 more rows than the count", UNREAD_TITLE]);
});

for (const isReloaded of [true, false]) {
  const outageStart = isReloaded ? "before a reload" : "before Previous";
  test(`a first page that Previous has reached can continue without a source that fails ${outageStart}`, async (context) => {
    const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["mail", "tickets"], order: "oldest" });
    const { nextToken } = await demo.fetchRows(request, 50);
    const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
    await user.movePages(isReloaded ? -1 : 0);
    await demo.startOutage(context, "tickets");
    await (isReloaded ? user.page.reload() : user.movePages(-1));
    await user.waitForText("tickets could not be searched");
    assert.deepEqual(await user.page.locator("#notices button").allTextContents(), ["Retry", "Continue without it"]);
    await user.clickButton("Continue without it");
    await user.assertRows("Rows 1 to 50", (await demo.fetchRows({ ...request, sources: ["mail"] }, 50)).rows);
    const changeTitles = isReloaded ? ["This page has changed since it was read"] : [];
    assert.deepEqual(await user.listNoticeTitles(), [...changeTitles, "This page is incomplete"]);

    await demo.setFault("tickets", "none");
    let ticketCount = 0;
    for (let pageIndex = 1; pageIndex < 8; pageIndex++) {
      await user.movePages(1);
      ticketCount += await user.rows.locator(".source-label", { hasText: "tickets" }).count();
    }
    assert.equal(ticketCount, 100);
    await user.waitForText("Rows 351 to 400 of 400");
  });
}

test("a bookmark reports arrivals although as many rows were deleted", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["bookmarked"], order: "newest" });
  await user.waitUntilRecorded();
  await user.movePages(2);
  await user.waitUntilRecorded();
  await demo.applyChange("bookmarked", "deletion", "--offset", "100", "--count", "10");
  await demo.applyChange("bookmarked", "arrival", "--count", "10");
  const colleague = await openPage(context, user.page.url());
  await colleague.waitForText("120 rows in total");
  await colleague.waitUntilChecked();
  assert.ok(await colleague.page.locator("#arrival-reminder").isVisible());
  assert.deepEqual(await colleague.listNoticeTitles(), [UNREAD_TITLE]);
  await colleague.waitForText(/^The search has 100 rows that this review had not shown\./);
  const tab = await user.openTab(user.page.url());
  await tab.waitForText(/^The search has 10 rows that this review had not shown\. .* gone .*: 10 of bookmarked\./);
});
