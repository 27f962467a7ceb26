// Tags, notes and new rows across tabs, reloads, a full store and a change of the client's address.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setUpSuite } from "./search-page.js";

const directory = mkdtempSync(join(tmpdir(), "fedsearch-web-"));
const COPIES = ["1", "2"].map((id) => JSON.stringify({ id, message_id: "a@x", subject: "Fee", text: "zebra" }));
writeFileSync(join(directory, "cases.jsonl"), `${COPIES.join("\n")}\n`);
after(() => rmSync(directory, { recursive: true }));

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 70 },
    {
      name: "cases",
      records_file: join(directory, "cases.jsonl"),
      fields: { text: "text", docket: "text" },
      sortable: false,
    },
  ],
});

/** @param {import("node:test").TestContext} context */
async function openFirstRow(context, sourceName = "mail") {
  const user = await openPage(context);
  await user.submitRequest({ sources: [sourceName] });
  await user.rows.first().click();
  await user.waitUntilRecorded();
  return user;
}

/** @param {import("./search-page.js").SearchPage} user */
async function reloadPage(user) {
  await user.waitUntilRecorded();
  await user.page.reload();
  await user.page.locator("#open-review:enabled").waitFor();
  await user.waitUntilRecorded();
}

test("a tag in one tab keeps the note that another has just stored", async (context) => {
  const user = await openFirstRow(context);
  const tab = await user.openTab(user.page.url());
  await tab.page.getByLabel("Note").waitFor();
  await user.page.getByLabel("Note").fill("call Dana");
  await user.page.locator(".row-tags", { hasText: "note" }).waitFor();
  await user.waitUntilRecorded();
  await tab.clickButton("hot");
  await reloadPage(tab);
  assert.equal(await tab.page.locator(".row-tags").textContent(), "hot, note");
});

test("a tag that a full store refuses is reported beside the rows, and is stored with the next change", async (context) => {
  const user = await openFirstRow(context);
  await user.page.evaluate(() => {
    const { add } = IDBObjectStore.prototype;
    window.addEventListener("free-store", () => (IDBObjectStore.prototype.add = add));
    IDBObjectStore.prototype.add = () => {
      throw new DOMException("quota exceeded", "QuotaExceededError");
    };
  });
  await user.clickButton("hot");
  await user.waitForText("Tags are not saved");
  await user.page.evaluate(() => window.dispatchEvent(new Event("free-store")));
  await user.clickButton("privileged");
  await user.page.getByText("Tags are not saved").waitFor({ state: "detached" });
  await reloadPage(user);
  assert.equal(await user.page.locator(".row-tags").textContent(), "hot, privileged");
});

test("a row of two copies says how many of them have a tag", async (context) => {
  const user = await openFirstRow(context, "cases");
  await user.clickButton("hot");
  await user.waitForText("hot (1 of 2)");
});

test("tags and the ledger outlast a change of the client's address", async (context) => {
  const user = await openFirstRow(context);
  await user.clickButton("hot");
  await user.movePages(1);
  await user.page.route("**/v1/session", (route) =>
    route.fulfill({ json: { auth_mode: "none", user_id: "192.0.2.9" } }),
  );
  await reloadPage(user);
  await user.clickButton("Ledger");
  await user.waitForText("This review has shown 70 rows.");
  await user.clickButton("Tagged rows");
  await user.waitForText("hot: 1 row");
});

test("the tags that 62fbb870 has stored under another address are found in IndexedDB", async (context) => {
  const user = await openFirstRow(context);
  const text = readFileSync(new URL("../unit/testdata/62fbb870/logs.jsonl", import.meta.url), "utf8");
  await user.page.evaluate(async (lines) => {
    const request = indexedDB.open("fedsearch.ledger");
    await new Promise((resolve) => (request.onsuccess = resolve));
    const store = request.result.transaction("logs", "readwrite").objectStore("logs");
    for (const { name, value } of lines.map((line) => JSON.parse(line))) store.add({ name, value });
  }, text.trim().split("\n"));
  await reloadPage(user);
  await user.clickButton("Tagged rows");
  await user.waitForText("Tags or notes on 2 rows.");
});

test("the list of new rows outlasts a reload and another search, until the user leaves it", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["mail"] });
  await user.waitUntilRecorded();
  await user.clickButton("Check for new rows");
  await user.waitForText("New rows 1 to 20 of 20");
  await user.rows.first().click();
  await reloadPage(user);
  await user.clickButton("Show the new rows");
  await user.waitForText("New rows 1 to 20 of 20");
  await user.search("zebra");
  await user.waitUntilRecorded();
  await user.page.goBack();
  await user.waitForText("The last check found new rows");
  await user.clickButton("Check for new rows");
  await user.waitForText("New rows 1 to 20 of 20");
  await user.clickButton("Back to the results");
  await reloadPage(user);
  await user.waitUntilChecked();
  assert.deepEqual(await user.listNoticeTitles(), []);
  await user.clickButton("Check for new rows");
  await user.waitForText("No new rows");
});

test("the second walk runs although only a source outside it has a field of the query", async (context) => {
  const user = await openPage(context);
  await user.page.route("**/v1/search*", async (route) => {
    const response = await route.fetch();
    const body = await response.json();
    // Only the second walk drops a source.
    const hiddenRows = route.request().postDataJSON().drop_sources
      ? [{ source: "mail", id: "hidden", fields: {} }]
      : [];
    await route.fulfill({
      status: response.status(),
      json: body.rows ? { ...body, rows: [...body.rows, ...hiddenRows] } : body,
    });
  });
  await user.search("text:zebra OR docket:zebra");
  await user.waitUntilRecorded();
  await user.clickButton("Check for new rows");
  await user.waitForText(/^The search has 1 row that this review had not shown\. No row is gone\./);
});

for (const trigger of ["a search", "the focus"]) {
  test(`after ${trigger}, a tab has the tags and the ledger of the user who has signed in through another`, async (context) => {
    const user = await openPage(context);
    let userId = "dana";
    await user.page.route("**/v1/session", (route) =>
      route.fulfill({ json: { auth_mode: "oidc", user_id: userId, user: userId } }),
    );
    await user.page.reload();
    await user.submitRequest({ sources: ["mail"] });
    await user.waitUntilRecorded();
    await user.movePages(1);
    await user.rows.first().click();
    await user.clickButton("hot");
    await user.waitUntilRecorded();

    /** @param {string} nextUserId */
    const switchUser = async (nextUserId) => {
      userId = nextUserId;
      if (trigger === "the focus") await user.page.evaluate(() => window.dispatchEvent(new Event("focus")));
      else await user.search("*");
      await user.page.locator("#user", { hasText: userId }).waitFor();
      await user.waitUntilRecorded();
      await user.clickButton("Tagged rows");
    };
    await switchUser("lee");
    await user.waitForText("Tags or notes on 0 rows.");
    await user.clickButton("Ledger");
    await user.waitForText(`This review has shown ${trigger === "the focus" ? 20 : 50} rows.`);
    await user.pressKeys("Escape");
    await switchUser("dana");
    await user.waitForText("hot: 1 row");
  });
}

test("a tag that the browser's quota refuses is reported, and is stored once there is space", async (context) => {
  const { origin } = new URL(demo.url);
  const user = await openPage(context, `${origin}/readyz`);
  const session = await user.page.context().newCDPSession(user.page);
  // Chromium caches the free space at the first write, and asks again only for a write that exceeds it. So the quota is
  // small before the page opens its database, and a larger write follows the change.
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 << 20 });
  await user.page.goto(demo.url);
  await user.submitRequest({ query: "*", sources: ["mail"] });
  await user.rows.first().click();
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  const errorName = await user.page.evaluate(
    (byteCount) =>
      new Promise((resolve) => {
        const request = indexedDB.open("filler");
        request.onupgradeneeded = () => request.result.createObjectStore("bytes").put(new Uint8Array(byteCount), 0);
        request.onsuccess = () => resolve("none");
        request.onerror = () => resolve(request.error?.name);
      }),
    2 << 20,
  );
  assert.notEqual(errorName, "none");
  await user.clickButton("hot");
  await user.waitForText("Tags are not saved");
  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await user.clickButton("privileged");
  await user.page.getByText("Tags are not saved").waitFor({ state: "detached" });
  await reloadPage(user);
  assert.equal(await user.page.locator(".row-tags").textContent(), "hot, privileged");
});
