// What the page states about a search, and what it carries over to the next one.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setUpSuite } from "./search-page.js";

const directory = mkdtempSync(join(tmpdir(), "fedsearch-web-"));
const LETTERS = [
  { id: "1", text: "unicorn fee", thread: "a@x", time: "2024-03-02" },
  { id: "2", text: "griffin fee", thread: "a@x", time: "2024-03-01" },
];
writeFileSync(join(directory, "letters.jsonl"), LETTERS.map((row) => `${JSON.stringify(row)}\n`).join(""));
after(() => rmSync(directory, { recursive: true }));

const WITHOUT_KEY = { sortable: false, shuffled_ids: true, cursor_style: "offset", max_page_size: 100 };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    {
      name: "letters",
      records_file: join(directory, "letters.jsonl"),
      fields: { thread: "keyword", text: "text", time: "time" },
    },
    ...["mail-a", "mail-b", "retained"].map((name) => ({ name, kind: "mail", row_count: 600 })),
    { name: "unordered", kind: "mail", row_count: 5000, ...WITHOUT_KEY },
  ],
});

test("a conversation leaves no source out of the next search", async (context) => {
  const user = await openPage(context);
  await user.search("unicorn");
  await user.rows.first().click();
  await user.clickButton("Show conversation");
  await user.waitForText("Rows 1 to 2 of 2");
  assert.match(await user.rows.first().innerText(), /2024-03-01/);
  assert.equal(await user.page.locator("#source-summary").textContent(), "All sources");
});

test("the source picker takes the filtered sources on Enter, keeps ticks on a click outside, and drops them on Escape", async (context) => {
  const user = await openPage(context);
  const summary = user.page.locator("#source-summary");
  await user.waitForText("Search 5 sources at once");
  for (const [filter, expected] of [
    ["mail", "2 sources"],
    ["lett", "letters"],
  ]) {
    await summary.click();
    await user.page.getByLabel("Filter sources").fill(filter);
    await user.pressKeys("Enter");
    assert.equal(await summary.textContent(), expected);
  }
  for (const close of [() => user.pressKeys("Escape"), () => user.page.mouse.click(1300, 700)]) {
    await summary.click();
    assert.equal(await summary.textContent(), "letters");
    await user.page.getByRole("checkbox", { name: "retained" }).check();
    await close();
  }
  await user.waitForText("2 sources");
});

test("a click on Next that applies the source picker shows the first page of the new search", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail-a", "mail-b"] });
  await user.waitUntilRecorded();
  await user.page.locator("#source-summary").click();
  await user.page.getByRole("checkbox", { name: "mail-b" }).uncheck();
  await user.page.locator("#next").click();
  await user.waitUntilLoaded();
  assert.equal(await user.page.locator("#row-range").textContent(), "Rows 1 to 50");
  const { rows } = await demo.fetchRows({ query: "*", sources: ["mail-a"] }, Infinity);
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  await user.page.locator("#next").click();
  await user.assertRows("Rows 51 to 100", rows.slice(50, 100));
});

test("a term report keeps its scope after a click on a term, counts a repeated term once, and names a missing field", async (context) => {
  const user = await openPage(context);
  /** @param {string} terms */
  const countTerms = async (terms) => {
    await user.clickButton("Term report");
    await user.page.getByLabel("Terms, one on each line").fill(terms);
    await user.clickButton("Count the terms");
    await user.page.locator("#save-terms").waitFor();
    return user.page.locator("#term-table td").allTextContents();
  };
  assert.deepEqual(await countTerms("unicorn\n unicorn"), ["unicorn", "1", "1"]);
  await user.clickButton("unicorn");
  await user.waitForText("1 row in total");
  assert.deepEqual(await countTerms("griffin\nsubject:unicorn"), ["griffin", "1", "1", "subject:unicorn", "0", "0"]);
  assert.match(await user.page.locator("#term-remarks").innerText(), /letters/);
  await user.pressKeys("Escape");
  await user.search("unicorn fee");
  assert.deepEqual(await countTerms("griffin"), ["griffin", "0", "0"]);
});

test("a source whose position is lost can be restarted or dropped, but not passed over", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail-a", "unordered"] }, 1000);
  await demo.applyChange("unordered", "retention", "--count", "3000");
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Data changed");
  assert.deepEqual(await user.page.locator("#notices button").allTextContents(), [
    "Retry",
    "Read it again from the start",
    "Drop it permanently",
  ]);
  const colleague = await openPage(context, `${demo.url}/#page_token=${nextToken}&allow_incomplete=true`);
  await colleague.waitUntilLoaded();
  assert.doesNotMatch(await colleague.page.locator("#notice-incomplete").innerText(), /later pages/);
});

test("the query of the rows is stated whole beside an open row, and after a suggestion", async (context) => {
  const user = await openPage(context);
  const statement = user.page.locator("#searched-query");
  await user.page.setViewportSize({ width: 700, height: 800 });
  await user.search("unicorn OR cust");
  await user.rows.first().click();
  await user.queryBox.fill("unicorn OR cust");
  await user.page.getByRole("option", { name: "custodian" }).click();
  assert.ok(await statement.isVisible());
  assert.equal(await statement.getAttribute("title"), "unicorn OR cust");
});

test("Previous says how far it has moved while the server is lost", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail-a"] });
  await user.movePages(3);
  await user.waitUntilRecorded();
  await user.page.reload();
  await user.waitForText("Rows 151 to 200");
  await user.page.route("**/v1/search*", (route) =>
    route.fulfill({ status: 500, json: { code: "internal", detail: "" } }),
  );
  await user.movePages(-2);
  assert.equal(await user.page.locator("#row-range").textContent(), "2 pages before row 151");
});

test("after retention, Previous shows the oldest remaining rows only once", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["retained"], order: "oldest" });
  await user.movePages(7);
  await demo.applyChange("retained", "retention", "--count", "300");
  const listTitles = async () => String(await user.rows.locator(".row-title").allTextContents());
  await user.movePages(-1);
  const oldestTitles = await listTitles();
  await user.movePages(-4);
  assert.equal(await listTitles(), oldestTitles);
  // The step that finds the earlier rows gone is the last one.
  assert.match(await user.page.locator("#row-range").innerText(), /^Rows (251|301) to/);
  assert.ok((await user.listNoticeTitles()).includes("This is the first page"));
});

test("a bookmark opens although a program has escaped its # or replaced it by ?, and a cut one says so", async (context) => {
  const { nextToken = "" } = await demo.fetchRows({ query: "*", sources: ["mail-a"] }, 50);
  for (const separator of ["%23", "?"]) {
    const user = await openPage(context, `${demo.url}/${separator}page_token=${nextToken}`);
    await user.waitForText("Rows 51 to 100");
    assert.ok(user.page.url().startsWith(`${demo.url}/#page_token=`));
  }
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken.slice(0, 9)}`);
  await user.waitForText("The address is cut or damaged. Copy the whole link.");
});
