// Keeps valuations coming from the terminal, through its restarts and busy spells. They come on a WebSocket, since a
// browser would give all tabs together only six streams over plain HTTP.

const INTERVAL_MS = 250;
const HUNG_MS = 1000; // A live stream has a line in each interval.
const POSITIONS_PER_MS = 50; // A long line takes time to make and to read.
const SILENCE_MS = 3000; // Any stream has a line each second, once the file is read.
const FILE_BYTES_PER_MS = 1000;
const RETRY_MS = 1000;
// The terminal's limit. It closes on a larger message while the browser is still sending, so its reason can be lost.
const MOST_BYTES = 16 << 20;
const NOT_ANSWERING = { state: "stale", reason: "The terminal on this machine is not answering." };
const BUSY = { state: "stale", reason: "The terminal is busy. Trying again." };

/** The messages that ask for a valuation: a form's type, and the form. */
async function request({ holdings, aliases }) {
  const form = new FormData();
  form.set("holdings", new Blob([holdings]), "holdings");
  if (aliases) form.set("aliases", new Blob([aliases.bytes]), "aliases");
  const encoded = new Response(form);
  return [encoded.headers.get("Content-Type"), await encoded.blob()];
}

export class Stream {
  #show;
  #stopped = false;
  #end;
  #hung;

  constructor(portfolio, show) {
    this.#show = show;
    this.#run(portfolio);
  }

  stop() {
    this.#stopped = true;
    this.#end?.({});
  }

  async #run(portfolio) {
    const query = new URLSearchParams({ ...portfolio.options, interval_ms: INTERVAL_MS });
    const messages = await request(portfolio);
    if (messages[1].size > MOST_BYTES) this.#deliver({ state: "refused", reason: "The file is too large." });
    while (!this.#stopped) {
      const { busy } = await this.#follow(query, messages);
      this.#deliver(busy ? BUSY : NOT_ANSWERING);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  #deliver(update) {
    clearTimeout(this.#hung);
    if (this.#stopped) return;
    this.#show(update);
    if (update.state === "live")
      this.#hung = setTimeout(() => this.#deliver(NOT_ANSWERING), HUNG_MS + update.positions.length / POSITIONS_PER_MS);
    if (update.state === "refused") this.stop();
  }

  /** The terminal sends a line only once the last is acknowledged, so none can queue up here. */
  async #follow(query, messages) {
    const socket = new WebSocket(`ws://${location.host}/v1/value/watch?${query}`);
    const ended = new Promise((resolve) => (socket.onclose = this.#end = resolve));
    const giveUp = () => this.#end({});
    const patience = SILENCE_MS + messages[1].size / FILE_BYTES_PER_MS;
    let silence = setTimeout(giveUp, patience);
    socket.onopen = () => messages.forEach((message) => socket.send(message));
    socket.onmessage = ({ data }) => {
      clearTimeout(silence);
      silence = setTimeout(giveUp, patience);
      const update = data && JSON.parse(data);
      if (update.retry) return this.#end({ busy: true });
      if (update) this.#deliver(update);
      socket.send("");
    };
    const ending = await ended;
    clearTimeout(silence);
    socket.close();
    return ending;
  }
}
