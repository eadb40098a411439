// Copies of the trader's files, so that moving or editing a file breaks nothing. A copy is plain JSON: the file's `name`,
// when it was read (`readAt`), and either its bytes as `gzip` in base 64 or the `problem` that kept it from being read.

// The terminal's limit. It closes on a larger message while the browser is still sending, so its reason can be lost.
export const MOST_BYTES = 16 << 20;
export const TOO_LARGE = "The file is too large.";
const BYTES_PER_CALL = 1 << 15;

const through = (blob, transform) => new Response(blob.stream().pipeThrough(transform)).arrayBuffer();

export async function copyOf(file, readAt = Date.now()) {
  const copy = { name: file.name, readAt };
  if (file.size > MOST_BYTES) return { ...copy, problem: TOO_LARGE };
  try {
    const bytes = new Uint8Array(await through(file, new CompressionStream("gzip")));
    let text = "";
    for (let at = 0; at < bytes.length; at += BYTES_PER_CALL) text += String.fromCharCode(...bytes.subarray(at, at + BYTES_PER_CALL));
    return { ...copy, gzip: btoa(text) };
  } catch {
    return { ...copy, problem: `The browser could not read ${file.name}.` };
  }
}

export async function contentsOf({ gzip }) {
  const bytes = Uint8Array.from(atob(gzip), (letter) => letter.charCodeAt(0));
  return new Blob([await through(new Blob([bytes]), new DecompressionStream("gzip"))]);
}

/** In the browser's own time zone, which it names, since the feed's time is shown in UTC. */
export function whenRead({ readAt }) {
  if (!readAt) return "read at an unknown time";
  const parts = { day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short" };
  return `read ${new Date(readAt).toLocaleString("en-GB", parts)}`;
}
