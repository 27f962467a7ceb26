/**
 * Returns the URL fragment that opens request, or "" if request has no token. A query stays out of the
 * URL, where it would be readable in the browser's history; a token is encrypted.
 * @param {Api.SearchRequest} request
 */
export function formatFragment({ page_token, allow_incomplete }) {
  if (!page_token) return "";
  const parameters = new URLSearchParams({ page_token });
  if (allow_incomplete) parameters.set("allow_incomplete", "true");
  return `#${parameters}`;
}

/**
 * The inverse of formatFragment.
 * @param {string} fragment
 * @returns {Api.SearchRequest | undefined}
 */
export function parseFragment(fragment) {
  const parameters = new URLSearchParams(fragment.replace(/^#/, ""));
  const token = parameters.get("page_token")?.trim();
  if (!token) return undefined;
  return { page_token: token, allow_incomplete: parameters.get("allow_incomplete") === "true" };
}

/** Keeps the request of the current screen in the browser's history entry. */
export class Address {
  #history;
  #location;

  /** @param {{history: History, location: Location}} window */
  constructor({ history, location }) {
    this.#history = history;
    this.#location = location;
  }

  /** @returns {Api.SearchRequest | undefined} */
  readRequest() {
    return parseFragment(this.#location.hash) ?? this.#history.state ?? undefined;
  }

  /** @param {Api.SearchRequest} request */
  pushRequest(request) {
    this.#history.pushState(...this.#buildEntry(request));
  }

  /** @param {Api.SearchRequest} request */
  replaceRequest(request) {
    // Browsers limit the rate of history updates, and a scan reports the same bookmark with every response.
    if (request.page_token && formatFragment(request) === this.#location.hash) return;
    this.#history.replaceState(...this.#buildEntry(request));
  }

  /**
   * The entry's state holds a query until its first token exists.
   * @param {Api.SearchRequest} request
   * @returns {Parameters<History["pushState"]>}
   */
  #buildEntry(request) {
    return [request.page_token ? null : request, "", this.#location.pathname + formatFragment(request)];
  }
}
