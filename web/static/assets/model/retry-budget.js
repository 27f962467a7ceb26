export const MAX_RETRY_COUNT = 10;
const REFILL_MILLISECONDS = 5000;
const REFUND_PER_SUCCESS = 0.1;

/** A token bucket that keeps the retries of a tab from multiplying the load on an overloaded node. */
export class RetryBudget {
  #retryCount = MAX_RETRY_COUNT;
  #refillTime = Date.now();

  recordSuccess() {
    this.#addRetries(REFUND_PER_SUCCESS);
  }

  /** Takes one retry, and reports whether one was left. */
  takeRetry() {
    const now = Date.now();
    this.#addRetries(Math.max(0, now - this.#refillTime) / REFILL_MILLISECONDS);
    this.#refillTime = now;
    if (this.#retryCount < 1) return false;
    this.#retryCount--;
    return true;
  }

  /** @param {number} retryCount */
  #addRetries(retryCount) {
    this.#retryCount = Math.min(MAX_RETRY_COUNT, this.#retryCount + retryCount);
  }
}
