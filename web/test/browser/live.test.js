import { test } from "node:test";
import { defineLiveTests, INITIAL_ROW_COUNT, SCENARIO_COUNT } from "./live-scenarios.js";
import { setUpSuite } from "./search-page.js";

/** row_count includes the rows that have yet to arrive. */
const ROW_COUNTS = { row_count: INITIAL_ROW_COUNT + 50, arrival_rows: 50 };
const unusedNames = Array.from({ length: SCENARIO_COUNT }, (_, index) => `live-${index}`);
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [...unusedNames, "retained"].map((name) => ({ name, kind: "mail", ...ROW_COUNTS })),
});

defineLiveTests("simulated", openPage, async () => {
  const name = unusedNames.pop() ?? "";
  return {
    name,
    addRows: (count) => demo.applyChange(name, "arrival", "--count", String(count)),
    deleteOldestRows: (count) => demo.applyChange(name, "retention", "--count", String(count)),
  };
});

test("after retention Previous shows the rows that remain, and Next returns to the bookmark", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["retained"], order: "oldest" });
  const { rows } = await demo.fetchRows(request, 150);
  const { nextToken } = await demo.fetchRows(request, 100);
  await demo.applyChange("retained", "retention", "--count", "80");
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.clickButton("Previous page");
  await user.assertRows("Rows 81 to 100", rows.slice(80, 100));
  await user.page.reload();
  await user.assertRows("Rows 81 to 100", rows.slice(80, 100));
  await user.waitForText("This is the first page");
  await user.clickButton("Next page");
  await user.assertRows("Rows 101 to 150", rows.slice(100));
});
