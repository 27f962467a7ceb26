import { getProblem } from "./client.js";

const MAX_CACHED_PREFIX_COUNT = 200;

/** The people of the node's people file, fetched by the start of a name. */
export class People {
  /** True if the file has anybody. Otherwise no prefix costs a request. */
  isAvailable = false;

  /** @type {Map<string, Api.Person[]>} */
  #peopleByPrefix = new Map();
  #fetchPeople;
  #onLoad;

  /**
   * @param {(prefix: string) => Promise<Api.Person[]>} fetchPeople
   * @param {() => void} onLoad
   */
  constructor(fetchPeople, onLoad) {
    this.#fetchPeople = fetchPeople;
    this.#onLoad = onLoad;
  }

  /** @param {string} [prefix] */
  async load(prefix = "") {
    if (this.#peopleByPrefix.size === MAX_CACHED_PREFIX_COUNT) this.#peopleByPrefix.clear();
    this.#peopleByPrefix.set(prefix, []);
    const people = await this.#fetchPeople(prefix).catch(getProblem);
    if (!Array.isArray(people) || people.length === 0) return;
    this.#peopleByPrefix.set(prefix, people);
    this.isAvailable = true;
    this.#onLoad();
  }

  /**
   * Returns the people that are known for prefix, and calls onLoad once there are more.
   * @param {string} prefix
   */
  listPeople(prefix) {
    if (this.isAvailable && !this.#peopleByPrefix.has(prefix)) void this.load(prefix);
    return this.#peopleByPrefix.get(prefix) ?? [];
  }
}
