// Searching, paging and bookmarks, against the demo with its own 60 sources.

import assert from "node:assert/strict";
import { test } from "node:test";
import axe from "axe-core";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite();
const QUERY = "custodian:alice heron";

test("Next, Previous, Back and Forward show the rows of the API's walk", async (context) => {
  const { rows } = await demo.fetchRows({ query: QUERY }, 150);
  const user = await openPage(context);
  /** @param {number} offset */
  const assertScreen = (offset) =>
    user.assertRows(`Rows ${offset + 1} to ${offset + 50}`, rows.slice(offset, offset + 50));
  await user.search(QUERY);
  await assertScreen(0);
  await user.clickButton("Next page");
  await assertScreen(50);
  await user.clickButton("Next page");
  await assertScreen(100);
  await user.page.goBack();
  await assertScreen(50);
  await user.page.goForward();
  await assertScreen(100);
  await user.page.reload();
  await assertScreen(100);
  await user.clickButton("Previous page");
  await assertScreen(50);
  await user.clickButton("Previous page");
  await assertScreen(0);
  assert.ok(await user.page.getByRole("button", { name: "Previous page" }).isDisabled());

  await user.search("custodian:bob");
  await user.rows.first().locator("mark", { hasText: "bob" }).waitFor();
  await user.page.goBack();
  await user.rows.first().locator("mark", { hasText: "alice" }).waitFor();
  await assertScreen(0);
  assert.equal(await user.queryBox.inputValue(), QUERY);
});

test("Next needs no request after the prefetch", async (context) => {
  const user = await openPage(context);
  const prefetch = user.page.waitForEvent(
    "requestfinished",
    (request) => request.postDataJSON()?.page_token !== undefined,
  );
  await user.search("*");
  await prefetch;
  await user.page.context().setOffline(true);
  await user.clickButton("Next page");
  await user.waitForText("Rows 51 to 100");
});

test("a date range limits both sides of an OR, and a bookmark restores the form", async (context) => {
  const user = await openPage(context);
  await user.selectSources("mail-00", "tickets-01");
  await user.clickButton("Any time");
  await user.page.getByLabel("From", { exact: true }).fill("2023-03-01");
  await user.page.getByLabel("To", { exact: true }).fill("2023-03-31");
  await user.clickButton("Apply");
  await user.page.getByLabel("Order", { exact: true }).selectOption("Newest first");
  await user.search("custodian:alice OR custodian:bob");
  await user.waitForText("Rows 1 to 50");
  for (const time of await user.rows.locator(".row-time").allTextContents()) assert.match(time, /^2023-03-/);

  const colleague = await openPage(context, user.page.url());
  await colleague.waitForText("2023-03-01 to 2023-03-31");
  await colleague.waitForText("2 sources");
  assert.equal(await colleague.queryBox.inputValue(), "custodian:alice OR custodian:bob");
  assert.equal(await colleague.page.getByLabel("Order", { exact: true }).inputValue(), "newest");
});

test("the search box completes fields and marks an error at its position", async (context) => {
  const user = await openPage(context);
  await user.waitForText("Search 60 sources at once");
  await user.queryBox.pressSequentially("heron cus");
  await user.queryBox.press("ArrowDown");
  await user.queryBox.press("Enter");
  assert.equal(await user.queryBox.inputValue(), "heron custodian:");

  await user.search('"😀 a" custodain:bob');
  await user.page.getByRole("alert").getByText('"custodian"').waitFor();
  assert.equal(await user.page.locator("#query-error mark").textContent(), "custodain");
  assert.equal(await user.queryBox.getAttribute("aria-invalid"), "true");

  await user.clickButton(/^\* Every row/);
  await user.waitForText("Rows 1 to 50");
  assert.equal(await user.page.locator("#query-error").textContent(), "");
});

test("the keyboard moves through rows and pages", async (context) => {
  const { rows } = await demo.fetchRows({ query: QUERY }, 2);
  const user = await openPage(context);
  const { keyboard } = user.page;
  await keyboard.type(`${QUERY}\n`);
  await user.waitForText("Rows 1 to 50");
  for (const key of ["j", "ArrowDown", "j", "k", "Enter"]) await keyboard.press(key);
  assert.equal(await user.detail.getByRole("heading").textContent(), rows[1].fields.subject ?? rows[1].fields.title);
  await user.detail.locator("mark", { hasText: "heron" }).waitFor();
  await keyboard.press("Escape");
  await user.detail.waitFor({ state: "hidden" });
  await keyboard.press("n");
  await user.waitForText("Rows 51 to 100");
  await keyboard.press("p");
  await user.waitForText("Rows 1 to 50");
  await keyboard.type("/x");
  assert.equal(await user.queryBox.inputValue(), "x");
});

test("the source panel explains each source, and only it asks for counts", async (context) => {
  const user = await openPage(context);
  let countRequestCount = 0;
  user.page.on("request", (request) => request.postDataJSON()?.count && countRequestCount++);
  await user.selectSources("mail-00", "tickets-01");
  await user.search("status:open");
  await user.waitForText("Rows 1 to 50");
  assert.equal(countRequestCount, 0);

  await user.clickButton("Source details");
  await user.waitForText("1 source searched, 59 left out");
  await user.page.getByRole("list", { name: "Left out" }).getByText("No such field", { exact: true }).waitFor();
  const searched = user.page.getByRole("list", { name: "Searched" });
  await searched.getByText(/^[\d,]+ \(exact\)$/).waitFor();
  assert.match((await searched.textContent()) ?? "", /tickets-01.*Pushed to sourcestatus:.?open/);
  // The exact hits may come from the search's count, before the panel has sent its own request.
  await user.page.locator("#source-reports[aria-busy=false]").waitFor();
  assert.equal(countRequestCount, 1);
});

test("every view passes the axe rules and fits the window, in both colour schemes", async (context) => {
  const user = await openPage(context);
  const { page } = user;
  await page.evaluate(axe.source);
  /** @param {string} view */
  const checkView = async (view) => {
    for (const [colorScheme, width] of /** @type {const} */ ([
      ["dark", 375],
      ["light", 1360],
    ])) {
      await page.emulateMedia({ colorScheme });
      await page.setViewportSize({ width, height: 800 });
      /** @type {axe.AxeResults} */
      const { violations } = await page.evaluate("axe.run()");
      const faults = violations.map(({ id, nodes }) => `${id}: ${nodes[0].html} ${nodes[0].failureSummary}`);
      assert.deepEqual(faults, [], `${view}, ${colorScheme}`);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, view);
    }
  };
  await user.waitForText("Search 60 sources at once");
  await checkView("start page");
  await user.search("heron (");
  await page.locator("#query-error p").waitFor();
  await checkView("query error");
  await user.search(QUERY);
  await user.waitForText("Rows 1 to 50");
  await checkView("list");
  await user.rows.first().click();
  await checkView("detail pane");
  for (const button of ["All sources", "Any time", "Export", "Bookmarks", "Syntax help", "Source details"]) {
    await user.clickButton(button);
    await checkView(button);
    await page.keyboard.press("Escape");
  }
});

test("a named bookmark holds no row, and opens after every node was killed", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: QUERY }, 1000);
  const { rows } = await demo.fetchRows({ page_token: nextToken }, 100);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.assertRows("Rows 1,001 to 1,050", rows.slice(0, 50));
  await user.clickButton("Next page");
  await user.waitForText("Rows 1,051 to 1,100");
  await user.clickButton("Bookmarks");
  await user.page.keyboard.type("Case 17\n");
  await user.waitForText("Saved “Case 17”.");

  const stored = await user.page.evaluate(async () => ({
    local: Object.entries(localStorage),
    session: Object.entries(sessionStorage).flat(),
    other: [Object.keys(history.state), document.cookie, await caches.keys()],
  }));
  assert.deepEqual(
    stored.local.map(([key, value]) => [key, Object.keys(JSON.parse(value))]),
    [["fedsearch.bookmark.Case 17", ["position", "query", "rowNumber", "savedAt"]]],
  );
  for (const text of stored.session)
    assert.match(text, /^fedsearch\.read\.\w+$|^{"digest":"[\w-]+","outages":\[\]}$|^\[("[\da-f]{16}",?)+\]$/);
  assert.deepEqual(stored.other, [["walkId"], "", []]);

  await user.page.goto(demo.url);
  await user.waitForText("Search 60 sources at once");
  demo.killEngines();
  await user.clickButton("Bookmarks");
  await user.page.getByRole("link", { name: "Case 17" }).click();
  await user.page.getByRole("alert").getByRole("button", { name: "Retry" }).waitFor();

  await demo.start();
  await user.clickButton("Retry");
  await user.assertRows("Rows 1,051 to 1,100", rows.slice(50));
  await user.rows.first().locator("mark", { hasText: "alice" }).waitFor();
  assert.equal(await user.queryBox.inputValue(), QUERY);
  const colleague = await openPage(context, user.page.url());
  await colleague.assertRows("Rows 1,051 to 1,100", rows.slice(50));
});
