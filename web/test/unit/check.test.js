// What a check for new rows may claim, and when its rows count as seen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ProblemError } from "../../static/assets/model/client.js";
import { CheckSession } from "../../static/assets/model/ledger/check-session.js";
import { describeCheck } from "../../static/assets/model/ledger/notices.js";
import { Pass } from "../../static/assets/model/ledger/pass.js";
import { Review } from "../../static/assets/model/ledger/review.js";
import { FakeLogStore, listIds, waitUntilIdle } from "./fakes.js";

const HIDDEN_ROW = { source: "a", id: "hidden", fields: {} };
const SOURCES = [
  ...["a", "b", "c"].map((name) => ({ name, type: "native", sortable: true, fields: { text: { type: "text" } } })),
  { name: "share", type: "directory", sortable: true, fields: { name: { type: "text" } } },
];

/** @typedef {(request: Api.SearchRequest) => Partial<Api.Page> | Api.Problem | Promise<Partial<Api.Page>>} Respond */

/**
 * @param {Respond} respond
 * @param {Api.Row[]} shownRows
 * @param {string} query
 */
async function startCheck(respond, shownRows = [], query = "zebra") {
  /** @type {any} */
  const client = {
    fetchSession: async () => ({ auth_mode: "oidc", user_id: "dana" }),
    fetchSources: async () => SOURCES,
    fetchExplanation: async () => ({ sources: SOURCES.map(({ name }) => ({ source: name, searched: true })) }),
    fetchPage: async (/** @type {Api.SearchRequest} */ request) => {
      const response = await respond(request);
      if ("code" in response) throw new ProblemError(response);
      return { rows: [], stop_reason: "end", unavailable_sources: [], ...response };
    },
  };
  const review = new Review(new FakeLogStore(), "dana", "zebra");
  review.recordRows(shownRows.map((row) => ({ ...review.ledger.identifyRow(row), row })));
  const session = new CheckSession(client, () => {});
  session.followPager(/** @type {any} */ ({ visitId: 0 }), review, { query });
  session.start();
  await waitUntilIdle();
  return { session, review };
}

/** @param {Respond} respond Answers the second walk. The first one has no rows. */
async function runSecondWalk(respond) {
  const { session } = await startCheck((request) => (request.read_mode ? respond(request) : {}));
  return [session.countFoundRows(), session.check?.result?.uncheckedNames];
}

test("the second walk reads its sources in groups that fit in a token", async () => {
  /** @type {Respond} */
  const respond = ({ sources = [] }) =>
    sources.length > 1
      ? { code: "token_budget_exceeded", detail: "" }
      : { rows: [{ ...HIDDEN_ROW, source: sources[0] }] };
  assert.deepEqual(await runSecondWalk(respond), [3, []]);
});

test("a source without a whole second walk is unchecked, unless its results are capped", async () => {
  for (const code of ["invalid_request", "invalid_query", "token_budget_exceeded", "source_failed"])
    assert.deepEqual(await runSecondWalk(() => ({ code, detail: "" })), [0, ["a", "b", "c"]]);
  const unavailable_sources = [
    { source: "a", code: "authentication_failed", detail: "" },
    { source: "b", code: "invalid_response", detail: "", result_cap: true },
  ];
  assert.deepEqual(await runSecondWalk(() => ({ stop_reason: "unavailable", unavailable_sources })), [0, ["a"]]);
});

test("a check restates a stored query that the server refuses as a pasted list", async () => {
  /** @type {Respond} */
  const respond = ({ query }) => {
    const position = { "𝒶\tb\tc": 3, "𝒶\tAND b\tc": 9 }[query ?? ""];
    if (position) return { code: "invalid_query", detail: "", position, lacks_operator: true };
    return { rows: query === "𝒶\tAND b\tAND c" ? [HIDDEN_ROW] : [] };
  };
  const { session } = await startCheck(respond, [], "𝒶\tb\tc");
  assert.deepEqual([session.countFoundRows(), session.check?.result?.uncheckedNames], [1, []]);
});

test("a check whose session has expired offers to sign in", async () => {
  const { session } = await startCheck(() => ({ code: "unauthenticated", detail: "" }));
  assert.equal(describeCheck(session, [])[0].actions[0].kind, "sign_in");
});

test("the files of a refused directory are not gone", async () => {
  const fields = { unsearchable_parts: ["directory: refused"], unsearched_fields: ["key", "size"] };
  const shownRows = [{ source: "share", id: "legal/1.txt", fields: {} }];
  const { session } = await startCheck(() => ({ rows: [{ source: "share", id: "legal/", fields }] }), shownRows);
  assert.deepEqual(session.check?.result, { goneCounts: new Map(), movedCount: 0, uncheckedNames: ["share"] });
});

test("a mail whose custodian setting has changed is neither new nor gone", async () => {
  const mail = { source: "a", id: "1", fields: { uid_validity: 7, message_id: "1@x", custodian: "dana@x" } };
  const { session } = await startCheck(
    () => ({ rows: [{ ...mail, fields: { ...mail.fields, custodian: "dana" } }] }),
    [mail],
  );
  assert.deepEqual([session.countFoundRows(), session.check?.result?.goneCounts], [0, new Map()]);
});

test("the end of a check turns no page, and a page of new rows is seen once the user leaves it", async () => {
  let finishSecondWalk = () => {};
  const rows = listIds(0, 120).map((id) => ({ ...HIDDEN_ROW, id }));
  const { session, review } = await startCheck(({ order }) =>
    order === "oldest" ? new Promise((resolve) => (finishSecondWalk = () => resolve({ rows }))) : { rows },
  );
  session.move(1);
  finishSecondWalk();
  await waitUntilIdle();
  assert.deepEqual([session.check?.status, session.pageIndex, review.countRows()], ["done", 0, 0]);
  session.move(1);
  assert.deepEqual([session.listedRows?.[0].id, session.countFoundRows(), review.countRows()], ["50", 120, 50]);
  session.closeList();
  assert.equal(review.countRows(), 100);
});

test("a harmless change of a query keeps its ledger, and another query has its own", () => {
  const getLogName = (/** @type {string} */ query) => new Review(new FakeLogStore(), "dana", query).logName;
  const expected = getLogName('person:dana (fee OR "big deal") WITH {"dana":["a@x"]}');
  for (const query of [
    'Person:Dana  AND ( Fee OR "Big  deal" )',
    'person:dana (fee OR "big deal") WITH {"dana":["a@x","b@x"]}',
  ])
    assert.equal(getLogName(query), expected, query);
  for (const query of ['person:dana (fee or "big deal")', 'person:dana (fee OR "big AND deal")', "person:dana"])
    assert.notEqual(getLogName(query), expected, query);
});

test("expressions that differ in the letter case of an escape have separate ledgers", () => {
  const [digits, others] = ['regex("\\d{9}")', 'regex("\\D{9}")'].map(
    (query) => new Review(new FakeLogStore(), "dana", query).logName,
  );
  assert.notEqual(digits, others);
});

test("a source whose second walk is short or capped is read again newest first", async () => {
  const rows = ["a", "b", "c"].flatMap((source) => listIds(0, 2).map((id) => ({ source, id, fields: {} })));
  const unavailable_sources = [{ source: "b", code: "invalid_response", detail: "", result_cap: true }];
  /** @type {unknown[]} */
  const reversedNames = [];
  const { session } = await startCheck(({ order, sources }) => {
    if (!order) return { rows };
    if (order === "oldest") return { rows: rows.slice(1), stop_reason: "unavailable", unavailable_sources };
    reversedNames.push(sources);
    return { rows: [HIDDEN_ROW] };
  }, rows);
  assert.deepEqual(
    [reversedNames, session.countFoundRows(), session.check?.result?.uncheckedNames],
    [[["a", "b", "c"]], 1, []],
  );
});

test("only a source whose second walk is short or capped is read past its newest row with a time", async () => {
  const fields = { time: "2024-03-01T08:00:00Z" };
  const rows = ["a", "b", "c"].map((source) => ({ source, id: "0", fields }));
  const unavailable_sources = [{ source: "a", code: "invalid_response", detail: "", result_cap: true }];
  /** @type {[Partial<Api.Page>, number][]} */
  const scenarios = [
    [{ rows: rows.slice(1) }, 1],
    [{ rows, stop_reason: "unavailable", unavailable_sources }, 1],
    [{ rows }, 0],
  ];
  for (const [oldestPage, expectedCount] of scenarios) {
    const { session } = await startCheck(({ order, page_token }) => {
      if (page_token) return { rows: [HIDDEN_ROW] };
      if (order === "newest") return { rows, stop_reason: "page_full", next_page_token: "1" };
      return order ? oldestPage : { rows };
    }, rows);
    assert.equal(session.countFoundRows(), expectedCount);
  }
});

test("a silent result cap after the last match with a time hides no row, and is probed only up to that match", async () => {
  const rows = ["a", "b", "c"].map((source) => ({ source, id: "0", fields: { time: "2024-03-01T08:00:00Z" } }));
  /** @type {unknown[]} */
  const tokens = [];
  const { session } = await startCheck(({ order, page_token }) => {
    if (order === "newest") return { rows: [HIDDEN_ROW, rows[1]], stop_reason: "page_full", next_page_token: "1" };
    if (!page_token) return { rows };
    tokens.push(page_token);
    return page_token === "1" ? { rows: [rows[0], rows[2]], stop_reason: "page_full", next_page_token: "2" } : {};
  }, rows);
  assert.deepEqual([tokens, session.countFoundRows(), session.check?.result?.uncheckedNames], [["1"], 1, []]);
});

test("a check finds another row with the id of a row that was shown", async () => {
  const rows = [HIDDEN_ROW, { ...HIDDEN_ROW, fields: { text: "another record" } }];
  const { session } = await startCheck(() => ({ rows }), [HIDDEN_ROW]);
  assert.equal(session.countFoundRows(), 1);
});

const FIRST_VERSION = { source: "share", id: "1", fields: { name: "first" } };
const SECOND_VERSION = { ...FIRST_VERSION, fields: { name: "second" } };

/**
 * Returns the rows that a check finds, and its gone counts. It also requires that the stored ledger then has them.
 * @param {Api.Row[]} rows
 * @param {Api.Row[]} shownRows
 */
async function findRows(rows, shownRows) {
  const { session, review } = await startCheck(({ read_mode }) => ({ rows: read_mode ? [] : rows }), shownRows);
  const foundFields = session.listedRows?.map(({ fields }) => fields) ?? [];
  const goneCounts = [...(session.check?.result?.goneCounts ?? [])];
  session.closeList();
  await review.synchronize();
  const reloaded = new Review(review.store, "dana", "zebra");
  await reloaded.synchronize();
  const pass = new Pass(reloaded);
  pass.compareRows(rows, 0);
  assert.deepEqual([pass.finish(["share"], []).goneCounts.size, pass.foundRows], [0, []]);
  return [foundFields, goneCounts];
}

test("a check lists a second row with the id of a shown one, in either order, and no edit", async () => {
  const expected = [[SECOND_VERSION.fields], []];
  assert.deepEqual(await findRows([FIRST_VERSION, SECOND_VERSION], [FIRST_VERSION]), expected);
  assert.deepEqual(await findRows([SECOND_VERSION, FIRST_VERSION], [FIRST_VERSION]), expected);
  assert.deepEqual(await findRows([SECOND_VERSION], [FIRST_VERSION]), [[], []]);
  const bothVersions = [[FIRST_VERSION.fields, SECOND_VERSION.fields], []];
  assert.deepEqual(await findRows([FIRST_VERSION, SECOND_VERSION, SECOND_VERSION], []), bothVersions);
});

test("a row that is edited between the two walks of a check is not new", async () => {
  const [shown, edited] = [FIRST_VERSION, SECOND_VERSION].map((row) => ({ ...row, source: "a" }));
  const { session } = await startCheck(({ read_mode }) => ({ rows: [read_mode ? edited : shown] }), [shown]);
  assert.equal(session.countFoundRows(), 0);
});

test("a check lists a row whose content was withheld once its source serves it", async () => {
  for (const identity of [{}, { uid_validity: 7 }, { uid_validity: 7, message_id: "1@x" }]) {
    const withheld = { ...FIRST_VERSION, fields: { ...identity, unsearched_fields: ["subject", "text"] } };
    const served = { ...FIRST_VERSION, fields: { ...identity, text: "zebra" } };
    assert.deepEqual(await findRows([served], [withheld]), [[served.fields], []]);
    assert.deepEqual(await findRows([withheld], [withheld]), [[], []]);
    assert.deepEqual(await findRows([withheld], [served]), [[], []]);
  }
});
