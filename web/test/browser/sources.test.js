// What the page says about sources that fail or are slow.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 70 },
    { name: "tickets", kind: "tickets", row_count: 500 },
    { name: "wiki", kind: "documents", row_count: 500 },
  ],
});
const API_NAME = /\b[a-z]+_[a-z_]+\b/;

/**
 * @param {import("node:test").TestContext} context
 * @param {string} sourceName
 */
async function breakSource(context, sourceName) {
  await demo.setFault(sourceName, "malformed_body");
  context.after(() => demo.setFault(sourceName, "none"));
}

test("Previous does not pass over a failing source, also in a search that continues without it", async (context) => {
  const { rows, nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"], order: "oldest" }, 100);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}&allow_incomplete=true`);
  await user.waitForText("Rows 101 to 150");
  await breakSource(context, "tickets");
  await user.clickButton("Previous page");
  await user.waitForText("tickets could not be searched");
  assert.deepEqual(await user.page.locator("#notices button").allTextContents(), ["Retry", "Go back"]);
  await user.clickButton("Go back");
  await user.waitForText("Rows 101 to 150");
  await demo.setFault("tickets", "none");
  await user.clickButton("Previous page");
  await user.assertRows("Rows 51 to 100", rows.slice(50));

  // No forward token leads to the first page, so its address also reads backward.
  await user.clickButton("Previous page");
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  await demo.setFault("tickets", "malformed_body");
  await user.page.reload();
  await user.waitForText("tickets could not be searched");
  assert.deepEqual(await user.page.locator("#notices button").allTextContents(), ["Retry", "Continue without it"]);

  // This address does not say that its page is the first.
  const colleague = await openPage(context, user.page.url().replace("&first=true", ""));
  await colleague.waitForText("tickets could not be searched");
  const labels = await colleague.page.locator("#notices button").allTextContents();
  assert.deepEqual(labels, ["Retry", "Go to the first page"]);
});

test("a failed source is not counted as searched, and a new search has a dropped source again", async (context) => {
  const user = await openPage(context);
  await breakSource(context, "tickets");
  await user.selectSources("mail", "tickets");
  await user.search("*");
  await user.clickButton("Continue without it");
  await user.clickButton("1 of 2 sources searched");
  await user.waitForText("1 source searched, 1 failed, 1 left out");
  await user.page.getByRole("list", { name: "Failed" }).getByText("tickets", { exact: true }).waitFor();
  await user.pressKeys("Escape");
  await user.clickButton("Next page");
  await user.clickButton("Drop it permanently");
  await user.waitForText("Rows 51 to 70 of 70");

  await demo.setFault("tickets", "none");
  await user.search("*");
  await user.waitForText("570 rows in total");
  await user.clickButton("Next page");
  await user.waitForText("Rows 51 to 100");
  await user.waitForText("2 sources searched");
  assert.equal(await user.page.locator("#notice-incomplete").count(), 0);
});

test("no notice uses a name of the API", async (context) => {
  const user = await openPage(context, `${demo.url}/#page_token=damaged`);
  /** @param {string | RegExp} text */
  const assertPlainText = async (text) => {
    await user.waitForText(text);
    const messages = await user.page.locator(".notice, #query-error, #count-status").allTextContents();
    assert.doesNotMatch(messages.join("\n"), API_NAME);
  };
  await assertPlainText("This bookmark cannot be opened");
  await user.selectSources("mail", "tickets");
  await user.search("status:open to:alice");
  await assertPlainText(/mail: No such field/);
  await user.search("status:open");
  await user.startExport("CSV");
  await assertPlainText(/It has no rows of mail \(no such field\)/);
  await user.clickButton("Discard the export");
  await breakSource(context, "tickets");
  await user.clickButton("Start the export");
  await assertPlainText("The export has stopped");
});

test("a source's limit that affects the query is shown beside the results", async (context) => {
  const user = await openPage(context);
  const notices = [{ source: "wiki", code: "upload_time", detail: "its time is that of the upload" }];
  await user.page.route(
    "**/v1/search*",
    async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), notices } }),
    { times: 1 },
  );
  await user.search("*");
  assert.equal(await user.page.locator("#notice-limits li").textContent(), `wikiTime of upload${notices[0].detail}`);
});

test("source details say where the page's time went", async (context) => {
  const user = await openPage(context);
  const response = user.page.waitForResponse("**/v1/search*");
  await user.search("*");
  /** @type {Api.Profile} */
  const profile = (await (await response).json()).profile;
  await user.clickButton("3 sources searched");
  await user.waitForText(/^This page took [\d.]+ m?s, mostly /);
  assert.equal(await user.page.getByRole("region", { name: "Timing" }).getByRole("img").count(), 3);
  const { requests, round_trips, rows } = profile.sources[0];
  assert.ok(requests > 0 && round_trips > 0 && rows > 0);
  await user.waitForText(new RegExp(`^${requests} requests? in ${round_trips} round trips?, ${rows} rows, `));
});

test("the source picker shows a failing source before any search", async (context) => {
  await breakSource(context, "wiki");
  await demo.waitUntilFailing("wiki");
  const user = await openPage(context);
  await user.clickButton("1 source failing");
  await user.page.locator("#source-options .badge").nth(2).waitFor();
  assert.deepEqual(await user.page.locator("#source-options :is(.source-label, .badge)").allTextContents(), [
    ...["wiki", "Invalid response"],
    ...["mail", "OK"],
    ...["tickets", "OK"],
  ]);
});
