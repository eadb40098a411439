// Every call that carries the trader's data or brings numbers. While the terminal is down, another user of this machine
// can take its port. So each connection must first prove that it knows the pass that came with this page.

import { ID, KEY } from "./pass.js";

export const STRANGER = {
  state: "stale",
  reason:
    "Another program than the one that served this page has its address, and is sent nothing. " +
    "Reload only if you know that it is your own terminal, with a new state folder.",
};

const key = crypto.subtle.importKey("raw", new Uint8Array(KEY), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);

export async function proofOf(challenge) {
  const mac = await crypto.subtle.sign("HMAC", await key, new TextEncoder().encode(challenge));
  return [...new Uint8Array(mac)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** One POST, whose `messages` are its body's type and its body. `hear` is given each line of the reply, or STRANGER. */
export function connect(path, query, messages, hear) {
  const challenge = `${ID}.${crypto.randomUUID()}`;
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}?challenge=${challenge}`);
  socket.onmessage = async ({ data: proof }) => {
    socket.onmessage = null;
    if (proof !== (await proofOf(challenge))) return hear(STRANGER);
    socket.onmessage = ({ data }) => hear(data && JSON.parse(data));
    for (const message of [String(query), ...messages]) socket.send(message);
  };
  return socket;
}

/** The same for a reply of one line. */
export function call(path, query, messages) {
  return new Promise((resolve, reject) => {
    const socket = connect(path, query, messages, (answer) => {
      resolve(answer);
      socket.close();
    });
    socket.onclose = reject;
  });
}
