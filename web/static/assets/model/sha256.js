// SHA-256 (FIPS 180-4). Web Crypto is asynchronous, cannot hash a stream, and is absent on plain HTTP.

const BLOCK_BYTES = 64;
const PRIMES = Array.from({ length: 310 }, (_, index) => index + 2).filter((candidate, _, candidates) =>
  candidates.every((divisor) => divisor >= candidate || candidate % divisor !== 0),
);
const ROUND_CONSTANTS = Int32Array.from(PRIMES, (prime) => (Math.cbrt(prime) % 1) * 2 ** 32);
const INITIAL_STATE = Int32Array.from(PRIMES.slice(0, 8), (prime) => (Math.sqrt(prime) % 1) * 2 ** 32);
/** Scratch space of one compression. Allocating it costs more than hashing an id. */
const SCHEDULE = new Int32Array(64);
const HEX_BYTES = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const ENCODER = new TextEncoder();

/**
 * @param {number} word
 * @param {number} bitCount
 */
function rotateRight(word, bitCount) {
  return (word >>> bitCount) | (word << (32 - bitCount));
}

/** An incremental hash. */
export class Sha256 {
  byteCount = 0;
  #state = INITIAL_STATE.slice();
  #block = new Uint8Array(BLOCK_BYTES);

  /** @param {Uint8Array} bytes */
  update(bytes) {
    for (let index = 0; index < bytes.length;) {
      const offset = this.byteCount % BLOCK_BYTES;
      const part = bytes.subarray(index, index + BLOCK_BYTES - offset);
      this.#block.set(part, offset);
      index += part.length;
      this.byteCount += part.length;
      if (offset + part.length === BLOCK_BYTES) this.#compressBlock();
    }
    return this;
  }

  /** Returns the digest in hexadecimal. The hash must not be used afterwards. */
  finish() {
    const [block, offset] = [this.#block, this.byteCount % BLOCK_BYTES];
    block.fill(0, offset)[offset] = 0x80;
    if (offset >= BLOCK_BYTES - 8) {
      this.#compressBlock();
      block.fill(0);
    }
    for (
      let index = BLOCK_BYTES - 1, bitCount = 8 * this.byteCount;
      bitCount > 0;
      bitCount = Math.floor(bitCount / 256)
    ) {
      block[index--] = bitCount % 256;
    }
    this.#compressBlock();
    let digest = "";
    for (const word of this.#state)
      for (let shift = 24; shift >= 0; shift -= 8) digest += HEX_BYTES[(word >>> shift) & 255];
    return digest;
  }

  #compressBlock() {
    const [schedule, state, block] = [SCHEDULE, this.#state, this.#block];
    for (let index = 0; index < BLOCK_BYTES; index += 4) {
      schedule[index / 4] =
        (block[index] << 24) | (block[index + 1] << 16) | (block[index + 2] << 8) | block[index + 3];
    }
    for (let index = 16; index < 64; index++) {
      const early = schedule[index - 15];
      const late = schedule[index - 2];
      const sigma0 = rotateRight(early, 7) ^ rotateRight(early, 18) ^ (early >>> 3);
      const sigma1 = rotateRight(late, 17) ^ rotateRight(late, 19) ^ (late >>> 10);
      schedule[index] = schedule[index - 16] + sigma0 + schedule[index - 7] + sigma1;
    }
    // The working variables have the names that the standard gives them.
    let [a, b, c, d, e, f, g, h] = state;
    for (let index = 0; index < 64; index++) {
      const sum0 = rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22);
      const sum1 = rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25);
      const temporary = (h + sum1 + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[index] + schedule[index]) | 0;
      h = g;
      g = f;
      f = e;
      e = (d + temporary) | 0;
      const majority = (a & b) ^ (a & c) ^ (b & c);
      d = c;
      c = b;
      b = a;
      a = (temporary + sum0 + majority) | 0;
    }
    [a, b, c, d, e, f, g, h].forEach((word, index) => (state[index] += word));
  }
}

/**
 * Returns the SHA-256 of text in hexadecimal.
 * @param {string} text
 */
export function hashText(text) {
  return new Sha256().update(ENCODER.encode(text)).finish();
}

/**
 * Returns 16 hexadecimal digits that identify a JSON value.
 * @param {unknown} value
 */
export function hashValue(value) {
  return hashText(JSON.stringify(value)).slice(0, 16);
}
