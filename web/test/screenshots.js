// Replaces the images in docs/images with screenshots of the page against the demo.

import { fileURLToPath } from "node:url";
import { Demo } from "./browser/demo.js";
import { launchBrowser, SearchPage } from "./browser/search-page.js";

/** Bounds the wait for a count of all the demo's sources. */
const TIMEOUT_MILLISECONDS = 60_000;

/**
 * @param {SearchPage} user
 * @param {string} name
 */
async function saveScreenshot({ page }, name) {
  const path = fileURLToPath(new URL(`../../docs/images/${name}.png`, import.meta.url));
  await page.mouse.move(0, 0);
  await page.screenshot({ path, animations: "disabled" });
}

const demo = new Demo();
const browser = await launchBrowser();
try {
  await demo.start();
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 }, deviceScaleFactor: 1.5 });
  page.setDefaultTimeout(TIMEOUT_MILLISECONDS);
  await page.goto(demo.url);
  const user = new SearchPage(page);

  await user.search("custodian:alice zebra");
  await user.waitForText(/rows in total/);
  await user.rows.nth(2).click();
  await user.detail.waitFor();
  await saveScreenshot(user, "search");

  await user.pressKeys("Escape");
  await user.clickButton("Source details");
  await user.waitForText(/exact/);
  await saveScreenshot(user, "source-details");

  await user.pressKeys("Escape");
  await page.getByLabel("Date to go to").fill("2023-03-15");
  await user.clickButton("Go to date");
  await user.waitForText("Rows 1 to 50 from 2023-03-15");
  await user.clickButton("Previous page");
  await user.waitForText("Rows -50 to -1 from 2023-03-15");
  await user.waitForText(/rows in total/);
  await saveScreenshot(user, "timeline");
} finally {
  await browser.close();
  await demo.close();
}
