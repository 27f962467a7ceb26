import assert from "node:assert/strict";
import { test } from "node:test";
import { ProblemError } from "../../static/assets/model/client.js";
import { formatRowRange } from "../../static/assets/model/format.js";
import { Screen } from "../../static/assets/model/screen.js";
import { AUTOMATIC_COUNT_MILLISECONDS, SearchCount } from "../../static/assets/model/search-count.js";
import { listPeriods } from "../../static/assets/model/timeline.js";
import { FakeServer, listIds, waitUntilIdle } from "./fakes.js";

/**
 * Returns a server whose token "<N" gives the rows before index N. Each such request takes the next of rowLimits.
 * @param {(number | "recovering")[]} rowLimits
 * @returns {import("../../static/assets/model/screen.js").FetchPage}
 */
function createReversibleServer(rowLimits) {
  const server = new FakeServer(1000);
  return async ({ page_token = "", page_size = 50 }, signal) => {
    if (!page_token.startsWith("<")) {
      const page = await server.fetchPage({ page_token, page_size }, signal);
      return { ...page, previous_page_token: page.row_offset > 0 ? `<${page.row_offset}` : undefined };
    }
    const [end, rowLimit] = [Number(page_token.slice(1)), rowLimits.shift() ?? Infinity];
    const rowCount = rowLimit === "recovering" ? 0 : Math.min(end, page_size, rowLimit);
    const page = {
      ...(await server.fetchPage({ page_token: `${end - rowCount}.0`, page_size: rowCount }, signal)),
      page_token,
    };
    if (rowLimit === "recovering") return { ...page, stop_reason: rowLimit, next_page_token: page_token };
    return { ...page, previous_page_token: end > rowCount ? `<${end - rowCount}` : undefined };
  };
}

/**
 * @param {import("../../static/assets/model/address.js").Position} position
 * @param {import("../../static/assets/model/screen.js").FetchPage} fetchPage
 */
async function loadScreen(position, fetchPage) {
  const screen = new Screen(position, fetchPage, () => {});
  screen.load();
  await waitUntilIdle();
  return screen;
}

test("a previous screen is the 50 rows before, however its pages are split", async () => {
  /** @type {(number | "recovering")[][]} */
  const splits = [[], [0, 0, 7], [49], ["recovering", 10, "recovering", 0, 30]];
  for (const rowLimits of splits) {
    for (const [end, start] of [
      [300, 250],
      [50, 0],
      [20, 0],
    ]) {
      const screen = await loadScreen({ page_token: `back.<${end}` }, createReversibleServer([...rowLimits]));
      const reopened = await loadScreen(
        { page_token: screen.bookmark },
        createReversibleServer(screen.bookmark?.startsWith("back.") ? [3] : []),
      );
      for (const { rows, rowOffset, nextToken, previousToken } of [screen, reopened]) {
        assert.deepEqual(
          rows.map(({ id }) => id),
          listIds(start, start + 50),
        );
        assert.deepEqual(
          [rowOffset, nextToken?.split(".")[0], previousToken],
          [start, String(start + 50), start ? `back.<${start}` : undefined],
        );
      }
    }
  }
});

test("no row has the number 0", () => {
  assert.equal(formatRowRange(-20, 50), "Rows -20 to 30");
  assert.equal(formatRowRange(-1, 1), "Row -1");
});

test("the timeline has every month, or years if too many years have rows", () => {
  /** @param {Record<string, number>} counts */
  const describe = (counts) =>
    listPeriods(counts).map(({ label, from, to, count }) => `${label} ${from} ${to} ${count}`);
  assert.deepEqual(describe({ "2024-02": 3, "2023-12": 1 }), [
    "Dec 2023 2023-12-01 2023-12-31 1",
    "Jan 2024 2024-01-01 2024-01-31 0",
    "Feb 2024 2024-02-01 2024-02-29 3",
  ]);
  const months = describe({ "1970-12": 1, "2024-02": 3, "2024-12": 4 });
  assert.deepEqual(
    [months.length, months[0], months.at(-1)],
    [13, "Dec 1970 1970-12-01 1970-12-31 1", "Dec 2024 2024-12-01 2024-12-31 4"],
  );
  const counts = Object.fromEntries(Array.from({ length: 15 }, (_, index) => [`${2010 + index}-02`, 3]));
  const years = describe({ "1970-01": 1, ...counts, "2024-12": 4 });
  assert.deepEqual([years.length, years.at(-1)], [55, "2024 2024-01-01 2024-12-31 7"]);
  const extremes = describe({ "0001-01": 1, ...counts, "9999-12": 2 });
  assert.deepEqual(
    [extremes.length, extremes[0], extremes.at(-1)],
    [17, "0001 0001-01-01 0001-12-31 1", "9999 9999-01-01 9999-12-31 2"],
  );
  assert.deepEqual(describe({}), []);
});

test("an automatic count pauses by itself, and resumes from its checkpoint after a cut stream", async (context) => {
  const request = { query: "*" };
  const screen = await loadScreen(request, new FakeServer(1000).fetchPage);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  /** @type {(string | undefined)[]} */
  const tokens = [];
  const count = new SearchCount(
    async (_, /** @type {Api.SearchRequest} */ body, signal, onLine) => {
      const step = tokens.push(body.page_token);
      const counts = {
        count: 100 * step,
        counts_by_source: { mail: 0 },
        pending_sources: [{ source: "mail" }],
        complete: true,
      };
      onLine(JSON.stringify({ ...counts, page_token: `checkpoint ${step}`, end: step === 3 }));
      if (step === 1) await new Promise((resolve) => signal.addEventListener("abort", resolve));
      if (step < 3) throw new ProblemError({ code: "network_error", detail: "" });
    },
    () => {},
  );
  count.update(screen, request);
  context.mock.timers.tick(AUTOMATIC_COUNT_MILLISECONDS);
  assert.deepEqual(count.describe(), {
    total: "At least 100 rows",
    remark: "0 of 1 source counted",
    action: "Count all rows",
  });
  count.toggle();
  await waitUntilIdle();
  context.mock.timers.tick(1000);
  await waitUntilIdle();
  assert.deepEqual([tokens, count.describe().total], [["0.0", "checkpoint 1", "checkpoint 2"], "300 rows in total"]);
  count.update(screen, { query: "other" });
  assert.equal(tokens.length, 4);
});
