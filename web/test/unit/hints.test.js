import assert from "node:assert/strict";
import { test } from "node:test";
import { Highlighter } from "../../static/assets/model/highlight.js";
import { findListedPersonHint, findPersonHint } from "../../static/assets/model/person-hint.js";
import { describeUnreadRows } from "../../static/assets/model/unread-rows.js";

const FIELDS = { custodian: { type: "keyword", pushdown: "exact" }, text: { type: "text", pushdown: "exact" } };
const SOURCES = [{ name: "mail", type: "native", sortable: true, fields: FIELDS }];

test("a term that names a person on screen is offered as a filter", () => {
  const rows = [{ custodian: "alice" }, { custodian: ["dana.weiss@north.example"] }, { from: "lee@north.example" }].map(
    (fields) => ({ source: "mail", id: "1", fields }),
  );
  for (const [query, text, expected] of [
    ['Alice "wire transfer"', "Alice", 'custodian:alice "wire transfer"'],
    ['("ask alice" OR alice) time>=2024-01-01', "alice", '("ask alice" OR custodian:alice) time>=2024-01-01'],
    ['zebra "Dana Weiss"', "Dana Weiss", "zebra custodian:dana.weiss@north.example"],
    ["dana zebra", "dana", "custodian:dana* zebra"],
    ["lee", "lee", "custodian:lee*"],
    ["ali zebra", "ali", undefined],
    ["alice NEAR/5 zebra", "alice", undefined],
  ]) {
    assert.equal(findPersonHint(query ?? "", [{ text: text ?? "" }], rows, SOURCES)?.query, expected);
  }
});

test("a hint replaces a whole name, and changes no other part of the query", () => {
  const person = { name: "Dana Meyer", identifiers: ["dana.meyer@north.example", "dmeyer"] };
  const people = { listPeople: () => [person] };
  const replacement = 'person:"Dana Meyer"';
  for (const [query, texts, expected] of /** @type {[string, string[], string | undefined][]} */ ([
    ["Dana Meyer", ["Dana", "Meyer"], replacement],
    ["zebra meyer, dana -horse", ["zebra", "meyer,", "dana"], `zebra ${replacement} -horse`],
    ['(zebra OR "Dana Meyer")', ["zebra", "Dana Meyer"], `(zebra OR ${replacement})`],
    ["subject:(zebra Dana) AND Dana", ["Dana"], `subject:(zebra Dana) AND ${replacement}`],
    ["NOT Dana OR Dana", ["Dana"], `NOT Dana OR ${replacement}`],
    ["Dana Lee", ["Dana", "Lee"], undefined],
    ["Bob Meyer", ["Bob", "Meyer"], undefined],
    ["bob@south.example, dana.meyer@north.example", ["bob@south.example", "dana.meyer@north.example"], undefined],
    ["zebra NEAR(5) Dana", ["zebra", "Dana"], undefined],
    ["(Dana OR horse) W/5 zebra", ["Dana", "horse", "zebra"], undefined],
  ])) {
    const terms = texts.map((text) => ({ text }));
    assert.equal(findListedPersonHint(query, terms, people)?.query, expected, query);
  }
  const rows = [{ source: "mail", id: "1", fields: { custodian: "dana.meyer" } }];
  const findQuery = (/** @type {string} */ query) => {
    const terms = query.split(" ").map((text) => ({ text }));
    return findPersonHint(query, terms, rows, SOURCES)?.query;
  };
  assert.equal(findQuery("dana meyer zebra"), "custodian:dana.meyer zebra");
  assert.equal(findQuery("Dana Lee"), undefined);
});

test("a match is marked through tags and escapes", () => {
  for (const [term, text, expected] of [
    ["wire transfer", "a <p>wire</p><p class='x'>transfer</p>", "wire</p><p class='x'>transfer"],
    ["wire transfer", "a wire&nbsp;transfer b", "wire&nbsp;transfer"],
    ["wire transfer", "a wire%20transfer b", "wire%20transfer"],
    ["kickback", "a kick<b>back</b>", "kick<b>back"],
    ["kickback", "a kick=\r\nback", "kick=\r\nback"],
    ["zürich", "in Z&uuml;rich &#99999999;", "Z&uuml;rich"],
    ["zürich", "in Z&#xfc;rich &#x;", "Z&#xfc;rich"],
    ["zürich", "in Z=C3=BCrich", "Z=C3=BCrich"],
    ["zürich", String.raw`in\nZ\u00fcrich`, String.raw`Z\u00fcrich`],
  ]) {
    const ranges = new Highlighter([{ text: term }], SOURCES).bindField("mail", "text")(text);
    assert.deepEqual(
      ranges.map((range) => text.slice(...range)),
      [expected],
    );
  }
});

test("unread rows are given by reason, and as a lower bound if a source hides some", () => {
  const counts_by_reason = { scanned: 1300, encrypted: 3 };
  const amount = "1,303 other rows might match, but could not be read whole (encrypted: 3, scanned: 1,300).";
  assert.equal(describeUnreadRows({ counts_by_reason: {}, unknown_sources: [] }), "");
  assert.equal(describeUnreadRows({ counts_by_reason, unknown_sources: [] }), amount);
  assert.equal(
    describeUnreadRows({ counts_by_reason, unknown_sources: ["mail"] }),
    `At least ${amount} The number is unknown for mail.`,
  );
  assert.match(describeUnreadRows({ counts_by_reason: {}, unknown_sources: ["mail"] }), /is unknown for mail\.$/);
});
