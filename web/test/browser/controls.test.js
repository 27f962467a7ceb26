// Controls that stay in place, and text that nothing covers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 600 },
    ...["a", "b", "c", "d"].map((suffix) => ({ name: `tickets-${suffix}`, kind: "tickets", row_count: 600 })),
  ],
});

/** @param {import("playwright-core").Locator} locator */
async function getBox(locator) {
  const box = await locator.boundingBox();
  assert.ok(box);
  return { ...box, right: box.x + box.width, bottom: box.y + box.height };
}

/** @param {import("node:test").TestContext} context */
async function openFirstRow(context) {
  const user = await openPage(context);
  await user.submitRequest({ query: "the", sources: ["mail"] });
  await user.waitUntilRecorded();
  await user.rows.first().click();
  return user;
}

test("the text beside Next does not move it at any width", async (context) => {
  const user = await openPage(context);
  await user.search("subject:*");
  await user.waitUntilRecorded();
  for (let width = 360; width <= 1500; width += 20) {
    await user.page.setViewportSize({ width, height: 800 });
    const positions = await user.page.locator("#row-range").evaluate((range) =>
      ["Rows 1 to 50", "Searching…", "Searching… (moving 12 pages on)", "Rows 10,001 to 10,050"].map((text) => {
        range.textContent = text;
        return JSON.stringify(document.getElementById("next")?.getBoundingClientRect());
      }),
    );
    assert.equal(new Set(positions).size, 1, `width ${width}`);
  }
});

test("the arrow keys move on from an open row, whose text its controls do not cover", async (context) => {
  const user = await openFirstRow(context);
  await user.page.setViewportSize({ width: 1360, height: 2000 });
  await user.pressKeys("ArrowDown", "ArrowDown", "ArrowUp");
  assert.equal(await user.rows.nth(1).getAttribute("aria-selected"), "true");
  const [button, content] = [user.page.locator("#close-detail"), user.page.locator("#detail-content")];
  assert.ok((await getBox(button)).bottom <= (await getBox(content)).y);

  await user.page.setViewportSize({ width: 1360, height: 250 });
  await user.pressKeys("ArrowDown");
  await user.page.waitForFunction(() => document.getElementById("detail-content")?.scrollTop);
  assert.equal(await user.rows.nth(1).getAttribute("aria-selected"), "true");
  await user.pressKeys("ArrowRight");
  await user.page.locator("#row-range", { hasText: "Rows 51 to" }).waitFor();
});

test("the next row has neither an unsent tag nor the button of a tag that no row has", async (context) => {
  const user = await openFirstRow(context);
  const newTag = user.page.getByLabel("New tag");
  for (const tag of ["tpyo", "kept"]) {
    await newTag.fill(tag);
    await newTag.press("Enter");
  }
  await user.clickButton("tpyo");
  await newTag.fill("unsent");
  await user.rows.nth(1).click();
  assert.equal(await newTag.inputValue(), "");
  const buttons = user.page.getByRole("group", { name: "Tags" }).getByRole("button");
  assert.deepEqual((await buttons.allTextContents()).slice(4), ["kept"]);
  await user.pressKeys("6");
  assert.equal(await buttons.last().getAttribute("aria-pressed"), "true");
});

test("on a phone, long tags fit and a notice leaves room for rows", async (context) => {
  const user = await openFirstRow(context);
  await user.page.setViewportSize({ width: 360, height: 640 });
  await user.page.getByLabel("New tag").fill("W".repeat(60));
  await user.pressKeys("Enter");
  assert.ok((await getBox(user.page.getByRole("button", { name: "WWW" }))).right <= 360);
  await user.clickButton("Close row");
  assert.ok((await getBox(user.rows.first().locator(".row-time"))).right <= 360);

  for (const suffix of "abcd") await demo.startOutage(context, `tickets-${suffix}`);
  await user.page.goto(demo.url);
  await user.search("*");
  await user.clickButton(/^Continue without/);
  await user.waitForText("This page is incomplete");
  await user.waitUntilLoaded();
  await user.rows.nth(20).scrollIntoViewIfNeeded();
  const [notices, row] = [await getBox(user.page.locator("#notices")), await getBox(user.rows.first())];
  assert.ok(notices.y >= 0 && 640 - notices.bottom >= 4 * row.height, `the notices end at ${notices.bottom}`);
});

test("on a phone, a search leaves the query box in view", async (context) => {
  const user = await openPage(context);
  await user.page.setViewportSize({ width: 360, height: 640 });
  for (const query of ["*", "time>2000-01-01", "nosuchword"]) {
    await user.search(query);
    await user.waitUntilLoaded();
    assert.ok((await getBox(user.page.locator("#query"))).y >= 0, query);
  }
});
