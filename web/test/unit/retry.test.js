import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchSession, waitBeforeRetry } from "../../static/assets/model/client.js";
import { MAX_RETRY_COUNT } from "../../static/assets/model/retry-budget.js";

/**
 * Makes every timeout end at once, and returns the list of their delays.
 * @param {import("node:test").TestContext} context
 */
function recordDelays(context) {
  /** @type {number[]} */
  const delays = [];
  context.mock.method(globalThis, "setTimeout", (/** @type {() => void} */ callback, /** @type {number} */ delay) => {
    delays.push(delay);
    queueMicrotask(callback);
  });
  return delays;
}

test("a retry waits between one and two times Retry-After and the backoff", async (context) => {
  const delays = recordDelays(context);
  for (const value of [0, 0.5]) {
    context.mock.method(Math, "random", () => value);
    await waitBeforeRetry({ code: "overloaded", detail: "", retry_after_seconds: 2 }, 2);
  }
  assert.deepEqual(delays, [2200, 3300]);
});

test("the retries of all requests share one budget, and follow a proxy's Retry-After", async (context) => {
  const delays = recordDelays(context);
  let [now, retryAfter] = [Date.now(), "3"];
  context.mock.method(Date, "now", () => now);
  context.mock.method(
    globalThis,
    "fetch",
    async () => new Response("busy", { status: 503, headers: { "Retry-After": retryAfter } }),
  );
  const sendRequest = () => assert.rejects(fetchSession(), /HTTP status 503/);
  for (let index = 0; index < 5; index++) await sendRequest();
  assert.equal(delays.length, MAX_RETRY_COUNT);
  assert.ok(delays.every((delay) => delay > 3000));
  now += 10_000;
  await sendRequest();
  assert.equal(delays.length, MAX_RETRY_COUNT + 2);
  [now, retryAfter] = [now + 60_000, "3600"];
  await sendRequest();
  assert.equal(delays.length, MAX_RETRY_COUNT + 2);
});
