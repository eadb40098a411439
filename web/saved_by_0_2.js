// Takes over the portfolios that releases up to 0.2.0 kept in IndexedDB, where each tab remembered its entry's key.

import { copyOf } from "./copies.js";

const KEPT_MS = 30 * 24 * 3600 * 1000; // Time for each tab that was open at the upgrade to be reloaded.

const outcome = (request) =>
  new Promise((resolve) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => resolve(null);
  });

/** The entry with this key, or the last. */
async function readEntry(key) {
  const request = indexedDB.open("kestrel");
  request.onupgradeneeded = () => request.transaction.abort(); // There was no such database.
  const database = await outcome(request);
  if (!database) return null;
  const cursor = await outcome(database.transaction("portfolios").objectStore("portfolios").openCursor(key, "prev"));
  database.close();
  return cursor?.value;
}

/** This tab's portfolio or, for the first new tab since the upgrade, the last that was saved. */
export async function savedByEarlierRelease() {
  const first = !localStorage.upgradedAt;
  localStorage.upgradedAt ??= Date.now();
  const key = sessionStorage.portfolio;
  const entry = (key || first) && (await readEntry(key ? Number(key) : null));
  if (Date.now() - localStorage.upgradedAt > KEPT_MS) indexedDB.deleteDatabase("kestrel");
  if (!entry) return null;
  const { name, holdings, aliases, options } = entry;
  return {
    holdings: await copyOf(new File([holdings], name), null),
    aliases: aliases && (await copyOf(new File([aliases.bytes], aliases.name), null)),
    options,
  };
}
