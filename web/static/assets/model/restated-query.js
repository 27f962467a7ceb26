import { ProblemError } from "./client.js";

/**
 * Sends the query of a search that has begun, with AND wherever the server now refuses it as a pasted list.
 * @template T
 * @param {string | undefined} query
 * @param {(query: string | undefined) => Promise<T>} send
 * @returns {Promise<T>}
 */
export async function sendRestated(query, send) {
  try {
    return await send(query);
  } catch (error) {
    const problem = error instanceof ProblemError ? error.problem : undefined;
    if (!query || !problem?.lacks_operator || !problem.position) throw error;
    const characters = [...query];
    characters.splice(problem.position - 1, 0, "AND ");
    return sendRestated(characters.join(""), send);
  }
}
