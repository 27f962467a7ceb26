// Reading rows and moving between pages by keyboard, in narrow windows, and through links and bookmarks.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setUpSuite } from "./search-page.js";

const LONG_TEXT = "Lorem ipsum dolor sit amet.\n".repeat(1500);
const LETTERS = [
  { id: "1", subject: "Long", text: `${LONG_TEXT}zebra`, time: "2024-03-01" },
  { id: "2", subject: "Noted", text: "Nothing here", note: "a zebra", url: "https://tracker.example/2" },
  { id: "3", subject: "Scan", text: "zebra", unsearchable_parts: ["scan.tiff"], unsearched_fields: ["links"] },
];
const directory = mkdtempSync(join(tmpdir(), "fedsearch-web-"));
writeFileSync(join(directory, "letters.jsonl"), LETTERS.map((row) => `${JSON.stringify(row)}\n`).join(""));
after(() => rmSync(directory, { recursive: true }));

const { demo, openPage } = setUpSuite({
  max_round_trip: "40ms",
  sources: [
    { name: "mail-a", kind: "mail", row_count: 2000 },
    { name: "mail-b", kind: "mail", row_count: 2000 },
    { name: "tickets", kind: "tickets", row_count: 2000 },
    {
      name: "letters",
      records_file: join(directory, "letters.jsonl"),
      fields: { subject: "text", text: "text", note: "text" },
      sortable: false,
    },
  ],
});

/**
 * Opens a page that shows the first rows of query.
 * @param {import("node:test").TestContext} context
 * @param {string} query
 * @param {string[]} sourceNames
 */
async function openSearch(context, query, ...sourceNames) {
  const user = await openPage(context);
  await user.selectSources(...sourceNames);
  await user.search(query);
  await user.rows.first().waitFor();
  // The total can wrap, which moves the rows.
  await user.waitForText("Recount");
  return user;
}

/** @param {import("playwright-core").Locator} locator */
function isInViewport(locator) {
  return locator.evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  });
}

test("the selected row is visible after its pane closes", async (context) => {
  const user = await openSearch(context, "*", "mail-a");
  for (const count of [21, 25]) {
    await user.pressKeys(...Array(count).fill("j"), "Enter", "Escape");
    assert.ok(await isInViewport(user.page.locator("#rows [aria-selected=true]")));
  }
});

test("the scrolling keys move an open row, also after Show all", async (context) => {
  const user = await openSearch(context, "*", "letters");
  const waitForScroll = (/** @type {number} */ minimum) =>
    user.page.waitForFunction((top) => (document.getElementById("detail-content")?.scrollTop ?? 0) > top, minimum);
  await user.pressKeys("Enter", "PageDown");
  await waitForScroll(300);
  await user.clickButton("Show all");
  const scrollTop = await user.page.locator("#detail-content").evaluate((element) => element.scrollTop);
  await user.pressKeys("PageDown");
  await waitForScroll(scrollTop + 300);
});

test("a match is marked in any field and at any length, and unreadable parts are named", async (context) => {
  const user = await openSearch(context, "zebra", "letters");
  await user.rows.nth(1).locator("mark").waitFor();
  assert.deepEqual(await user.rows.locator("mark").allTextContents(), ["zebra", "zebra", "zebra"]);
  const badges = ["May not match", "Partly searched"].join("");
  assert.deepEqual(await user.rows.locator(".row-time").allTextContents(), ["2024-03-01", "", badges]);
  await user.pressKeys("Enter", "m");
  assert.ok(await isInViewport(user.detail.locator("mark")));
  await user.pressKeys("j");
  assert.equal(await user.detail.getByRole("link").getAttribute("href"), LETTERS[1].url);
  await user.pressKeys("j");
  await user.detail.getByText("These parts could not be read: scan.tiff").waitFor();
});

test("a click opens its row although the marks arrive while the button is down", async (context) => {
  const user = await openPage(context);
  await user.page.route("**/v1/explain", async (route) => {
    // A total that arrives between the next two steps would put another row under the pointer.
    await user.waitForText("Recount");
    await user.rows.locator(".row-snippet").last().hover();
    await user.page.mouse.down();
    await route.continue();
  });
  await user.submitRequest({ query: "zebra", sources: ["letters"] });
  await user.rows.locator("mark").first().waitFor();
  await user.page.mouse.up();
  assert.ok(await user.detail.isVisible());
  assert.equal(await user.detail.getByRole("heading").textContent(), "Scan");
});

test("a click opens its row although the total moves the rows while the button is down", async (context) => {
  const user = await openPage(context);
  const snippet = user.rows.locator(".row-snippet").last();
  let pressedBox;
  await user.page.route("**/v1/count", async (route) => {
    await user.rows.nth(2).waitFor();
    await snippet.hover();
    await user.page.mouse.down();
    pressedBox = await snippet.boundingBox();
    await route.continue();
  });
  await user.submitRequest({ query: "zebra", sources: ["letters"] });
  await user.waitForText("Recount");
  assert.notDeepEqual(await snippet.boundingBox(), pressedBox);
  await user.page.mouse.up();
  assert.ok(await user.detail.isVisible());
  assert.equal(await user.detail.getByRole("heading").textContent(), "Scan");
});

test("proximity and wildcard terms are marked", async (context) => {
  const user = await openSearch(context, "a NEAR/1 z?bra", "letters");
  await user.rows.locator("mark").first().waitFor();
  assert.deepEqual(await user.rows.locator("mark").allTextContents(), ["a", "zebra"]);
});

test("an open row survives a reload, and Back in a narrow window only closes it", async (context) => {
  const user = await openSearch(context, "*", "mail-a");
  await user.page.setViewportSize({ width: 400, height: 700 });
  await user.rows.nth(30).click();
  const title = await user.detail.getByRole("heading").textContent();
  await user.page.reload();
  assert.equal(await user.detail.getByRole("heading").textContent(), title);
  // The total and the Export button wait for their own responses, and move the rows in this window.
  await user.page.locator("#open-export:not([hidden])").waitFor({ state: "attached" });
  await user.waitForText("At least 50 rows");
  await user.page.goBack();
  await user.detail.waitFor({ state: "hidden" });
  await user.waitForText("Rows 1 to 50");
  assert.ok(await isInViewport(user.rows.nth(30)));
  await user.page.goForward();
  assert.equal(await user.detail.getByRole("heading").textContent(), title);
});

test("at 200% zoom an open row has the window, and every control can be reached", async (context) => {
  const user = await openSearch(context, "*", "letters");
  await user.page.setViewportSize({ width: 683, height: 320 });
  await user.rows.first().click();
  assert.ok(((await user.detail.boundingBox())?.height ?? 0) > 300);
  await user.pressKeys("/", "a");
  assert.equal(await user.queryBox.inputValue(), "a");
  await user.clickButton("letters");
  await user.clickButton("Use 1 source");
});

test("shortcuts work after an order is chosen, and no quick press is lost", async (context) => {
  const user = await openSearch(context, "*", "mail-a");
  const order = user.page.getByLabel("Order", { exact: true });
  await order.focus();
  await user.pressKeys("ArrowDown");
  await user.waitForText("Rows 1 to 50");
  await user.pressKeys("o");
  await user.detail.waitFor();
  assert.equal(await order.inputValue(), "newest");
  await user.pressKeys(...Array(30).fill("n"));
  await user.waitForText("Rows 1,501 to 1,550");
  await user.page.reload();
  await user.waitForText("Rows 1,501 to 1,550");
  await user.pressKeys(...Array(30).fill("p"));
  await user.waitForText("Rows 1 to 50");
});

test("the source picker uses no source that its filter hid", async (context) => {
  const user = await openPage(context);
  await user.waitForText("Search 4 sources at once");
  for (const [button, expected] of [
    ["Clear", "Use 1 source"],
    ["Select these", "Use 2 sources"],
  ]) {
    await user.clickButton("All sources");
    await user.page.getByLabel("Filter sources").fill("mail");
    await user.waitForText("The filter hides 2 selected sources.");
    await user.clickButton(button);
    await user.page.getByRole("checkbox", { name: "mail-a" }).check();
    await user.waitForText(expected);
    await user.pressKeys("Escape");
  }
});

test("a date range refuses a short year, and survives an invalid query", async (context) => {
  const user = await openPage(context);
  const from = user.page.getByLabel("From", { exact: true });
  await user.clickButton("Any time");
  await user.page.keyboard.type("030124\n");
  assert.match(await from.evaluate((input) => Reflect.get(input, "validationMessage")), /four digits/);
  await from.fill("2021-01-01");
  await user.clickButton("Apply");
  await user.search('"heron');
  await user.page.locator("#query-error p").waitFor();
  await user.page.reload();
  await user.page.locator("#query-error p").waitFor();
  assert.equal(await user.queryBox.inputValue(), '"heron');
  await user.search('"heron"');
  await user.rows.first().waitFor();
  await user.waitForText("From 2021-01-01");
});

test("a link opens with a full stop after it, and a cut one says so", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail-a"] }, 100);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}.`);
  await user.waitForText("Rows 101 to 150");
  await user.waitForText("mail-a");
  await user.clickButton("Previous page");
  await user.clickButton("Go to the first page");
  await user.waitForText("Rows 1 to 50");
  await user.page.goto(`${demo.url}/#page_to`);
  await user.waitForText("This bookmark cannot be opened");
});

test("a bookmark is described, and is neither replaced nor deleted by accident", async (context) => {
  const user = await openSearch(context, "custodian:a*", "mail-a");
  const items = user.page.locator("#bookmark-list li");
  const countStored = () => user.page.evaluate(() => localStorage.length);
  await user.pressKeys("b");
  await user.page.keyboard.type("first\nsecond\n");
  await user.pressKeys("Escape", "n");
  await user.waitForText("Rows 51 to 100");
  await user.pressKeys("b");
  await user.page.keyboard.type("first\n\n");
  assert.match((await items.first().textContent()) ?? "", /^firstcustodian:a\*Row 1 · saved \d{4}-/);
  await user.clickButton("replace it");
  await items
    .first()
    .getByText(/^Row 51/)
    .waitFor();

  await user.page.getByRole("button", { name: "Delete first" }).dblclick();
  assert.equal(await countStored(), 1);
  await user.clickButton("Undo deleting first");
  assert.equal(await countStored(), 2);
});

test("the page works with every store blocked", async (context) => {
  const user = await openPage(context, "about:blank");
  await user.page.addInitScript(() => {
    for (const name of ["localStorage", "sessionStorage", "indexedDB"]) {
      Object.defineProperty(window, name, {
        get() {
          throw new DOMException("Access is denied", "SecurityError");
        },
      });
    }
  });
  await user.page.goto(demo.url);
  await user.search("*");
  await user.pressKeys("n");
  await user.waitForText("Rows 51 to 100");
  await user.pressKeys("p", "b");
  await user.waitForText("Rows 1 to 50");
  await user.waitForText("This browser blocks storage, so it cannot keep bookmarks.");
});
