// Texts that must not name a cause or a state which the page has not checked.

import assert from "node:assert/strict";
import { test } from "node:test";
import { describeCountMismatch } from "../../static/assets/model/arrivals.js";
import { listNotices } from "../../static/assets/model/notices.js";
import { Screen } from "../../static/assets/model/screen.js";
import { listBadges } from "../../static/assets/view/row-badges.js";
import { FakeServer, waitUntilIdle } from "./fakes.js";

test("the badge of a late row allows for an arrival", () => {
  const [badge] = listBadges({ rows: [{ source: "mail", id: "1", fields: {}, late: true }] });
  assert.match(badge.description, /arrived/);
});

test("a dropped source is not the only cause of a surplus of rows", async () => {
  const server = new FakeServer(10);
  server.script = [{ unavailable_sources: [{ source: "chat", code: "dropped", detail: "" }] }];
  const screen = new Screen({ query: "*" }, server.fetchPage, () => {});
  screen.load();
  await waitUntilIdle();
  assert.match(describeCountMismatch(screen, 340)?.text ?? "", /leaves out chat.*deleted/);
});

test("a stopped search does not wait for the server", () => {
  const screen = new Screen(
    { query: "*" },
    () => new Promise(() => {}),
    () => {},
  );
  screen.load();
  screen.stop();
  const [{ title, text }] = listNotices({ screen });
  assert.deepEqual([title, text], ["Stopped", "No row has arrived yet."]);
});
