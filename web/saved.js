// Keeps each tab's portfolio in the browser. A new tab starts with the one that was saved last.

const MOST_KEPT = 20;

const done = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

let database;

async function shelf() {
  if (!database) {
    const request = indexedDB.open("kestrel");
    request.onupgradeneeded = () => request.result.createObjectStore("portfolios", { autoIncrement: true });
    database = done(request);
  }
  return (await database).transaction("portfolios", "readwrite").objectStore("portfolios");
}

/** Gives nothing if this tab's portfolio was closed or has been dropped: never another in its place. */
export async function load() {
  const store = await shelf();
  sessionStorage.portfolio ??= (await done(store.getAllKeys())).at(-1) ?? 0;
  return done(store.get(Number(sessionStorage.portfolio)));
}

/** A changed portfolio gets a new entry, since other tabs may show the old one. */
export async function save(portfolio) {
  const store = await shelf();
  sessionStorage.portfolio = await done(store.add(portfolio));
  for (const key of (await done(store.getAllKeys())).slice(0, -MOST_KEPT)) store.delete(key);
}

/** Drops every saved form of the file. */
export async function forget(name) {
  sessionStorage.portfolio = 0;
  const store = await shelf();
  for (const key of await done(store.getAllKeys())) {
    if ((await done(store.get(key))).name === name) store.delete(key);
  }
}
