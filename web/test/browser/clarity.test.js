// What the page says about the search that it shows: its query, its coverage, its count, its export and its refusals.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 3000 },
    { name: "tickets", kind: "tickets", row_count: 200 },
    { name: "thinned", kind: "mail", row_count: 600, start_day: 0, day_count: 720 },
    { name: "scanned", kind: "mail", row_count: 500_000, field_pushdown: { text: "none" } },
    { name: "bucket", kind: "tickets", row_count: 60, sortable: false },
  ],
});

/** @typedef {import("./search-page.js").SearchPage} SearchPage */

/**
 * Starts a scan, and leaves it without its fourth response.
 * @param {SearchPage} user
 */
async function startScan(user) {
  await user.page.route("**/v1/count", () => {});
  const { interception } = await user.holdRequest("**/v1/search*", 4);
  await user.submitRequest({ query: "~unicorn", sources: ["scanned", "tickets"] });
  await interception;
}

test("the page names the query of its rows while the box has other text", async (context) => {
  const user = await openPage(context);
  const remark = user.page.locator("#searched-query");
  for (const query of ["unicorn", "*"]) {
    await (query === "*" ? user.search(query) : user.submitRequest({ query, sources: ["mail"] }));
    await user.waitForText("Recount");
    assert.equal(await remark.isVisible(), false);
    await user.queryBox.fill("zebra");
    await user.clickButton(query === "*" ? "Next page" : "Recount");
    await user.waitUntilLoaded();
    assert.ok((await remark.innerText()).startsWith(`These results are for ${query}.`));
  }
  await user.queryBox.fill("");
  assert.equal(await remark.isVisible(), false);
});

test("a name that was searched as a word offers that person's rows", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ query: "alice invoice", sources: ["mail"] });
  await user.clickButton("Search custodian:alice invoice");
  const { rows } = await demo.fetchRows({ query: "custodian:alice invoice", sources: ["mail"] }, Infinity);
  await user.waitForText(`${rows.length} rows in total`);
  assert.equal(await user.page.locator("#hints > *").count(), 0);
});

test("a stopped scan says how many sources have finished", async (context) => {
  const user = await openPage(context);
  await startScan(user);
  await user.clickButton("Stop");
  await user.clickButton("1 of 2 sources finished");
  await user.waitForText(/^1 of 2 sources finished, \d left out$/);
});

test("at 200% zoom the coverage, the progress and Stop stay in view, and cover no selected row", async (context) => {
  const user = await openPage(context);
  await user.page.setViewportSize({ width: 680, height: 330 });
  /** @param {string} selector */
  const isInView = (selector) =>
    user.page.locator(selector).evaluate((element) => {
      const { x, y, width, height } = element.getBoundingClientRect();
      return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
    });
  await startScan(user);
  await user.page.locator("#notice-progress progress").first().waitFor();
  await user.page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
  for (const isScrolled of [false, true]) {
    if (isScrolled) await user.page.evaluate(() => window.scrollTo(0, document.body.scrollHeight));
    for (const selector of ["#coverage", "#notice-progress button", "#notice-progress p progress"]) {
      assert.ok(await isInView(selector), `${selector} with isScrolled: ${isScrolled}`);
    }
  }
  await user.search("*");
  await user.waitForText("Rows 1 to 50");
  await user.pressKeys("j", "End", ...Array(20).fill("k"));
  assert.ok((await isInView("#rows [aria-selected=true] .row-author")) && (await isInView("#coverage")));
});

test("after the search has changed, Export offers a new export and keeps an unsaved one", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["bucket", "tickets"] });
  await user.startExport("JSON Lines");
  await user.waitForText("Export ready");
  await user.pressKeys("Escape");
  await user.page.locator("#source-summary").click();
  await user.page.getByRole("checkbox", { name: "tickets" }).uncheck();
  await user.clickButton(/^Use \d+ source/);
  await user.clickButton("Export");
  await user.waitForText(/earlier search is not saved yet:\s+\* \(bucket, tickets\)/);
  await user.clickButton("Replace the earlier export");
  await user.saveFile("Save the rows");
  assert.equal(JSON.parse((await user.saveFile("Save the manifest")).text).row_count, 60);
  await user.pressKeys("Escape");
  await user.search("status:open");
  await user.startExport("JSON Lines");
  assert.equal(JSON.parse((await user.saveFile("Save the manifest")).text).query, "status:open");
});

for (const [order, monthIndex] of /** @type {const} */ ([
  ["oldest", 8],
  ["newest", 4],
])) {
  test(`a month that has become empty withdraws the total, in the order ${order}`, async (context) => {
    const user = await openPage(context);
    const { rows } = await demo.fetchRows({ query: "*", sources: ["thinned"], order: "oldest" }, Infinity);
    const months = rows.map(({ fields }) => String(fields.time).slice(0, 7));
    const month = [...new Set(months)][monthIndex];
    await user.submitRequest({ sources: ["thinned"], order });
    const bar = user.page.locator("#periods > button").nth(monthIndex);
    await user.waitForText(`${rows.length} rows in total`);
    await bar.click();
    await user.waitForText(new RegExp(`^Rows 1 to 50 from ${month}`));
    await user.waitForText(`${rows.length} rows in total`);
    const [offset, count] = [months.indexOf(month), months.filter((other) => other === month).length];
    await demo.applyChange("thinned", "deletion", "--offset", String(offset), "--count", String(count));
    await bar.click();
    await user.waitForText(`${rows.length} rows when counted`);
    assert.match((await bar.getAttribute("title")) ?? "", /when counted$/);
  });
}

test("the error of a pasted column names and selects the line that is no address", async (context) => {
  const user = await openPage(context);
  const addresses = Array.from({ length: 100 }, (_, index) => `user${index}@example.com`);
  for (const line of ["#N/A", "left the company", "-", "(none)"]) {
    await user.page.evaluate((text) => navigator.clipboard.writeText(text), addresses.with(80, line).join("\r\n"));
    await user.queryBox.press("Control+a");
    await user.pressKeys("Control+v", "Enter");
    await user.page.locator("#query-error mark", { hasText: line }).waitFor();
    assert.match(await user.page.locator("#query-error p").innerText(), /" in line or cell 81 /);
    const selection = await user.queryBox.evaluate((/** @type {HTMLInputElement} */ input) =>
      input.value.slice(input.selectionStart ?? 0, input.selectionEnd ?? 0),
    );
    assert.equal(selection, line);
  }
});

test("an export that restarts a source leaves out the repeats, and says so", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail"] });
  const { rows, nextToken } = await demo.fetchRows({ query: "*", sources: ["mail"] }, 111);
  const error = {
    code: "source_failed",
    detail: "",
    sources: [{ source: "mail", code: "cursor_expired", detail: "" }],
  };
  const lines = [...rows.map((row) => ({ row })), { page_token: nextToken }, { error }];
  const body = lines.map((line) => `${JSON.stringify(line)}\n`).join("");
  await user.page.route("**/v1/export*", (route) => route.fulfill({ body }), { times: 1 });
  await user.startExport("JSON Lines");
  await user.clickButton("Read it again from the start");
  await user.waitForText(/^3,000 rows, .* It leaves out 111 repeated rows\./);
  const exportedRows = (await user.saveFile("Save the rows")).text
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line));
  assert.deepEqual(exportedRows, (await demo.fetchRows({ query: "*", sources: ["mail"] }, Infinity)).rows);
});

test("a refused time order offers the mixed order, and no Retry", async (context) => {
  const user = await openPage(context);
  const listButtons = () => user.page.locator("#notices button").allTextContents();
  await user.submitRequest({ sources: ["bucket", "tickets"], order: "newest" });
  await user.waitForText("bucket could not be searched");
  assert.deepEqual(await listButtons(), ["Use the mixed order", "Search without it"]);
  await user.clickButton("Use the mixed order");
  await user.waitForText("260 rows in total");

  const json = { code: "token_budget_exceeded", detail: 'order "newest" needs every position at once' };
  await user.page.route("**/v1/search*", (route) =>
    route.request().postDataJSON().order === "newest" ? route.fulfill({ status: 400, json }) : route.continue(),
  );
  await user.page.getByLabel("Order", { exact: true }).selectOption("newest");
  await user.waitForText("This search is too large");
  assert.deepEqual(await listButtons(), ["Use the mixed order"]);
  await user.clickButton("Use the mixed order");
  await user.waitForText("Rows 1 to 50");
});

test("the page and its export show unread rows, possible matches, cut texts, mailboxes and notices", async (context) => {
  const user = await openPage(context);
  const unread_rows = { counts_by_reason: { encrypted: 3 }, unknown_sources: ["bucket"] };
  const notices = [
    { source: "bucket", code: "unknown_value", detail: 'no mailbox has the custodian "dana.wiess"' },
    { source: "bucket", sources: ["bucket", "tickets"], code: "source_matching", detail: "by its own rules" },
  ];
  const marks = { truncated: true, unsearchable_parts: ["field text: markup, so it may not match the query"] };
  /** @type {Record<string, (line: any) => void>} */
  const changesByPath = {
    search: (page) => Object.assign(Object.assign(page, { notices }).rows[0].fields, marks),
    count: (line) => Object.assign(line, { unread_rows }),
    export: (line) => {
      if (line.row && line.row.id === firstId) Object.assign(line.row.fields, marks);
      if (line.end)
        Object.assign(line.summary, { unread_rows, notices }).sources.find(
          (/** @type {any} */ entry) => entry.searched,
        ).mailboxes = ["dana", "lee"];
    },
  };
  const firstId = (await demo.fetchRows({ query: "*", sources: ["bucket"] }, 1)).rows[0].id;
  for (const [path, changeLine] of Object.entries(changesByPath)) {
    await user.page.route(`**/v1/${path}*`, async (route) => {
      const lines = (await (await route.fetch()).text())
        .trim()
        .split("\n")
        .map((line) => JSON.parse(line));
      lines.forEach(changeLine);
      await route.fulfill({ body: lines.map((line) => `${JSON.stringify(line)}\n`).join("") });
    });
  }
  await user.submitRequest({ sources: ["bucket"] });
  await user.waitForText(/^At least 3 other rows might match.*\(encrypted: 3\)\. The number is unknown for bucket\./);
  await user.waitForText(/^2 sources matched some fields by their own rules/);
  assert.deepEqual(await user.listNoticeTitles(), ["A name in the query is unknown"]);
  assert.deepEqual(await user.rows.locator(".badge").allTextContents(), ["May not match", "Text cut"]);
  await user.startExport("JSON Lines");
  await user.waitForText(/1 row may not match\. The text of 1 row is cut\. At least 3 other rows.*are dana and lee\./);
  const manifest = JSON.parse((await user.saveFile("Save the manifest")).text);
  const { unread_row_count, truncated_row_count, possible_match_row_count, complete, sources_searched } = manifest;
  assert.deepEqual([unread_row_count, truncated_row_count, possible_match_row_count, complete], [null, 1, 1, true]);
  assert.deepEqual(
    [manifest.unread_rows, manifest.notices, sources_searched[0].mailboxes],
    [unread_rows, notices, ["dana", "lee"]],
  );
});
