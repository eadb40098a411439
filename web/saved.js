// Keeps portfolios in the browser. A tab's own is in its session storage, which no other tab can touch and which the
// browser drops with the tab. Local storage holds just one more, the last that was saved, for a new tab to start with.

import { savedByEarlierRelease } from "./saved_by_0_2.js";

const lastSaved = () => JSON.parse(localStorage.getItem("last"));
const readTimes = (portfolio) => [portfolio?.holdings, portfolio?.previous?.holdings].filter(Boolean).map(({ readAt }) => readAt);

/** Says whether it fitted. If not, the older one is gone all the same, so that it cannot pass for this one. */
function put(storage, key, portfolio) {
  try {
    storage.setItem(key, "null");
    storage.setItem(key, JSON.stringify(portfolio));
    return true;
  } catch {
    return false;
  }
}

/** Gives null if this tab's portfolio was closed: never another in its place. */
export async function load() {
  if (!sessionStorage.getItem("own")) {
    const earlier = await savedByEarlierRelease();
    // A file may have been opened meanwhile.
    if (!sessionStorage.getItem("own")) put(sessionStorage, "own", earlier ?? lastSaved());
  }
  return JSON.parse(sessionStorage.getItem("own"));
}

/** Says whether a reload will find it. A file that may be wrong does not displace another tab's for new tabs. */
export function save(portfolio) {
  if (portfolio.valued || portfolio.previous || !lastSaved()?.valued) put(localStorage, "last", portfolio);
  return put(sessionStorage, "own", portfolio);
}

/** Saves the portfolio of a tab that is closing for the next new tab, unless one is saved for that already. */
export function handOn() {
  if (!lastSaved()) put(localStorage, "last", JSON.parse(sessionStorage.getItem("own")));
}

export function forget(portfolio) {
  put(sessionStorage, "own", null);
  if (readTimes(lastSaved()).some((time) => readTimes(portfolio).includes(time))) localStorage.removeItem("last");
}

/** The names under which portfolios were confirmed in this browser, to be offered again. */
export const confirmedNames = () => JSON.parse(localStorage.getItem("names")) ?? [];

export function keepName(name) {
  put(localStorage, "names", [...new Set([name, ...confirmedNames()])]);
}
