// Exposes races in the page and in its tests. Set RANDOM_DELAY_MILLISECONDS to enable it in every test.

/**
 * Runs in the page. It delays each request and its response by up to maxMilliseconds each, and the opening of
 * IndexedDB by up to ten times that.
 * @param {number} maxMilliseconds
 */
export function injectRandomDelays(maxMilliseconds) {
  // A test may replace the clock later.
  const { fetch, setTimeout } = window;
  const waitRandomTime = (factor = 1) =>
    new Promise((resolve) => setTimeout(resolve, factor * maxMilliseconds * Math.random() ** 3));
  window.fetch = async (...fetchArguments) => {
    await waitRandomTime();
    return fetch(...fetchArguments).finally(waitRandomTime);
  };
  Object.defineProperty(IDBOpenDBRequest.prototype, "onsuccess", {
    configurable: true,
    set(handler) {
      this.addEventListener("success", () => waitRandomTime(10).then(handler));
    },
  });
}
