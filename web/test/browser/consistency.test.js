// The list, the query box, the total, the address and the export must describe the same search.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { computeDigest } from "../../static/assets/model/row-digest.js";
import { setUpBrowser, setUpSuite } from "./search-page.js";

const MAIL = { name: "mail", kind: "mail", row_count: 300 };
const TICKETS = { name: "tickets", kind: "tickets", row_count: 100 };
const CHAT = {
  name: "chat",
  records_file: join(import.meta.dirname, "consistency-rows.jsonl"),
  fields: { owner: "keyword" },
  sortable: false,
};
const { demo, openPage } = setUpSuite({ max_round_trip: "10ms", sources: [MAIL, CHAT] });
const openRateLimitedPage = setUpBrowser(() => demo.url, { ignoreDefaultArgs: ["--disable-ipc-flooding-protection"] });

/** @param {object[]} sources */
function restartDemo(...sources) {
  return demo.start({ max_round_trip: "10ms", sources });
}

/**
 * @param {import("./search-page.js").SearchPage} user
 * @param {string[]} texts
 */
async function pasteAndSearch(user, ...texts) {
  for (const text of texts) {
    await user.page.evaluate((pasted) => navigator.clipboard.writeText(pasted), text);
    await user.queryBox.press("Control+v");
  }
  await user.pressKeys("Enter");
  return user.page.locator("#total:has-text('in total')").textContent();
}

test("rows with one message_id are copies only if their content agrees, whatever its field names", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["chat"] });
  await user.waitForText("Rows 1 to 7 of 7");
  assert.deepEqual(await user.rows.locator(".badge").allTextContents(), ["2 copies"]);
  assert.equal(await user.rows.count(), 6);
});

test("a pasted line break within quotes is a space", async (context) => {
  assert.equal(await pasteAndSearch(await openPage(context), 'owner:"Dana \r\nWeiss"'), "1 row in total");
});

test("cells that are pasted one after the other form a list", async (context) => {
  const { rows } = await demo.fetchRows({ query: "to:alice@example.com, bob@example.com" }, Infinity);
  const actual = await pasteAndSearch(await openPage(context), "to:", "alice@example.com\r\n", "bob@example.com\r\n");
  assert.equal(actual, `${rows.length} rows in total`);
});

test("the export of a bookmark keeps a tab within quotes", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: 'owner:"Dana\tWeiss"', sources: ["chat"] }, 1);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.startExport("JSON Lines");
  assert.equal(JSON.parse((await user.saveFile("Save the manifest")).text).row_count, 2);
});

test("the list shows the time that the server reads", async (context) => {
  const times = [
    "Fri, 01 Mar 2024 00:30:00 +0200",
    1709245800,
    ["2024-05-01", "2024-02-29T22:30:00Z"],
    "2024-02-30 10:00",
  ];
  const user = await openPage(context);
  await user.page.route("**/v1/search*", async (route) => {
    const rows = times.map((time, index) => ({ source: "chat", id: String(index), fields: { time } }));
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), rows } });
  });
  await user.submitRequest({ sources: ["chat"] });
  await user.waitForText("Rows 1 to 4 of 4");
  const expected = [...Array(3).fill("2024-02-29 22:30"), "2024-02-30 10:00"];
  assert.deepEqual(await user.rows.locator(".row-time").allTextContents(), expected);
});

test("the action of a notice ignores unsubmitted text in the query box", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ order: "newest" });
  await user.waitForText("chat could not be searched");
  await user.queryBox.fill("unicorn");
  await user.clickButton("Search without it");
  assert.equal(await user.page.locator("#total:has-text('in total')").textContent(), "300 rows in total");
});

test("Search again repeats the query of a bookmark whose explanation has failed", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "heron", sources: ["mail"] }, 50);
  const user = await openPage(context, "about:blank");
  await user.page.route("**/v1/explain", async (route) => {
    const isClicked = await user.page.evaluate(() => document.activeElement?.id === "search-again").catch(() => false);
    await (isClicked ? route.continue() : route.abort());
  });
  await user.page.goto(`${demo.url}/#page_token=${nextToken}`);
  await user.page.locator("#search-again").click();
  await user.waitForText("Rows 1 to 50");
  assert.equal(await user.queryBox.inputValue(), "heron");
});

test("the address follows the page after Chromium's limit on history updates is reached", async (context) => {
  const expectedDigest = computeDigest((await demo.fetchRows({ query: "*" }, 150)).rows.slice(100));
  const user = await openRateLimitedPage(context);
  await user.search("*");
  await user.waitForText("Rows 1 to 50");
  await user.page.evaluate(() => {
    for (let index = 0; index < 200; index++) history.replaceState(history.state, "");
  });
  await user.movePages(2);
  await user.page.waitForURL((url) => url.hash.endsWith(`read=${expectedDigest}`));
  await user.page.reload();
  await user.waitForText("Rows 101 to 150");
});

// Chromium's limit ends after 10 s of real time, possibly between the two moves, so this test ignores the updates itself.
test("the address follows the page after the browser has ignored history updates", async (context) => {
  const user = await openPage(context);
  await user.search("*");
  await user.waitForText("Rows 1 to 50");
  const firstUrl = await user.page.evaluate(() => {
    history.pushState = history.replaceState = () => {};
    return location.href;
  });
  await user.movePages(2);
  await user.page.evaluate(() => {
    for (const name of ["pushState", "replaceState"]) Reflect.deleteProperty(history, name);
  });
  await user.page.waitForURL((url) => url.href !== firstUrl);
  await user.page.reload();
  await user.waitForText("Rows 101 to 150");
  await user.page.goBack();
  await user.waitForText("Rows 1 to 50");
});

test("going to a date counts again if the search has gained a source", async (context) => {
  await restartDemo(MAIL);
  const user = await openPage(context);
  await user.submitRequest({ order: "oldest" });
  await user.waitForText("300 rows in total");
  await restartDemo(MAIL, TICKETS);
  await user.page.locator("#periods button").nth(3).click();
  await user.waitForText("2 sources searched");
  await user.waitForText("400 rows in total");
});

test("an export can drop a selected source that was retired before its start", async (context) => {
  await restartDemo(MAIL, TICKETS, CHAT);
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail", "tickets"] });
  await user.waitForText("400 rows in total");
  await restartDemo(MAIL, CHAT);
  await user.startExport("JSON Lines");
  await user.clickButton("Drop it permanently");
  const { incomplete_reasons, row_counts } = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.deepEqual([incomplete_reasons, row_counts], [["sources left out as dropped: tickets"], { mail: 300 }]);
});

for (const [control, selector] of [
  ["Search from the start", "#search-again"],
  ["a month", "#periods button >> nth=0"],
]) {
  test(`${control} can go on without a selected source that was retired`, async (context) => {
    await restartDemo(MAIL, TICKETS, CHAT);
    const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"], order: "oldest" }, 350);
    const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
    await user.waitForText("400 rows in total");
    await restartDemo(MAIL, CHAT);
    await user.page.locator(selector).click();
    await user.page.locator("#notice-problem").waitFor();
    assert.deepEqual(await user.listNoticeTitles(), ["tickets could not be searched"]);
    await user.clickButton("Search without it");
    await user.waitForText("300 rows in total");
    assert.deepEqual(await user.rows.locator(".source-label").allTextContents(), Array(50).fill("mail"));
  });
}

test("a bookmark that has dropped a retired source can be searched again without it", async (context) => {
  await restartDemo(MAIL, TICKETS, CHAT);
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"], order: "oldest" }, 50);
  await restartDemo(MAIL, CHAT);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.clickButton("Drop it permanently");
  await user.clickButton("Search from the start");
  await user.clickButton("Search without it");
  const { rows } = await demo.fetchRows({ query: "*", sources: ["mail"], order: "oldest" }, 50);
  await user.assertRows("Rows 1 to 50", rows);
});
