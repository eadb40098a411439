// Time and sales: the newest entries of a tape, whose name is typed in the search box.

import { ask } from "./moment.js";

export const TAPE_PREFIX = "tape:";
const MOST_SHOWN = 200;
const MOST_NAMES = 30;
const INTERVAL_MS = 20; // A line has at most 1,000 entries.
const NO_BODY = ["text/plain", new Blob([])];

/** The names that start with this text, as far as the text itself. Each read skips one tape's entries. */
async function namesFrom(prefix) {
  const names = [];
  while (names.length < MOST_NAMES && !names.includes(prefix)) {
    const start = names.length ? `${names.at(-1)}$` : "";
    const answer = await ask("/v1/read", [], ["application/json", JSON.stringify({ prefix, start, limit: 1, fields: [], timeout_ms: 2000 })]);
    if (answer.state !== "live") return { last: answer };
    if (!answer.records.length) break;
    names.push(answer.records[0].key.split("#")[0]);
  }
  return { names };
}

/** What has been heard of one tape. It goes on from there after a lost connection. */
export class TapeView {
  #name;
  #position;
  #entries = []; // The newest first.
  #fields = [];
  lost = 0;
  withdrawn = 0;

  constructor(name) {
    this.#name = name;
  }

  get isEmpty() {
    return !this.#entries.length;
  }

  /** What a Stream needs. If the text only begins some names, the last word has those as `tapes`. */
  async prepare() {
    if (!this.#position) {
      const { names, last } = await namesFrom(this.#name);
      if (last) return { last };
      if (names.length && !names.includes(this.#name)) return { last: { state: "choice", tapes: names } };
    }
    const from = this.#position ? { after: this.#position } : { last: MOST_SHOWN };
    return { path: "/v1/tape", options: { tape: this.#name, ...from, interval_ms: INTERVAL_MS }, messages: NO_BODY };
  }

  take({ state, position, fields, records, lost, withdrawn }) {
    if (state !== "live") return;
    this.#position = position;
    this.#fields = fields.slice(1);
    this.lost += lost;
    this.withdrawn += withdrawn;
    this.#entries = [...records.slice(-MOST_SHOWN).reverse(), ...this.#entries.slice(withdrawn)].slice(0, MOST_SHOWN);
  }

  /** Only the fields that some entry has. */
  table() {
    const corrected = new Set(this.#entries.map(({ values }) => values.corrects));
    return {
      fields: this.#fields.filter(({ name }) => this.#entries.some(({ values }) => (values[name] ?? null) !== null)),
      records: this.#entries.map((entry) => ({ ...entry, corrected: corrected.has(entry.key) })),
    };
  }
}
