// The past moment that the page shows when an archive serves it. The page's address keeps it, so it can be passed on.

import { call } from "./socket.js";
import { element } from "./text.js";

export const IS_ARCHIVE = "archive" in document.body.dataset;

const TIME = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(?:(:\d\d)(?:\.(\d{1,9}))?)? ?(Z|[+-]\d\d:\d\d)?$/;
const field = element("moment");
field.hidden = !IS_ARCHIVE;
field.value = new URLSearchParams(location.search).get("moment") ?? "";

function nanosecondsOf(text) {
  const [, day, minute, second = ":00", fraction = "", zone = "Z"] = TIME.exec(text) ?? [];
  const milliseconds = day ? Date.parse(`${day}T${minute}${second}${zone}`) : NaN;
  // A browser carries a day that does not exist into the next month.
  if (!(milliseconds >= 0) || !new Date(day).toISOString().startsWith(day)) return null;
  return BigInt(milliseconds) * 1000000n + BigInt(fraction.padEnd(9, "0"));
}

/** The parameters that name it to the archive, or null if it has not been given in a known form. */
function moment() {
  const [, text, lineage] = /^(.*?)(?: of lineage (\d+))?$/.exec(field.value.trim());
  const [name, value] = /^\d[\d,]*$/.test(text) ? ["version", text.replaceAll(",", "")] : ["at_ns", nanosecondsOf(text)];
  return value === null ? null : { [name]: value, ...(lineage && { lineage }) };
}

const NO_MOMENT = "Give a time in UTC above, such as 2030-01-31 10:03, or a version. After a restore, add “of lineage N”.";

/** One call, which on an archive is for the chosen moment. A moment that it lacks is a refusal with the cause `moment`. */
export async function ask(path, query = [], messages = ["", ""]) {
  const named = IS_ARCHIVE ? moment() : {};
  if (!named) return { state: "refused", cause: "moment", reason: NO_MOMENT };
  const answer = await call(path, new URLSearchParams([...query, ...Object.entries(named)]), messages);
  return IS_ARCHIVE && answer.state === "aborted" ? { ...answer, state: "refused", cause: "moment" } : answer;
}

export function listenToMoment(changed) {
  field.addEventListener("change", changed);
}

listenToMoment(() => history.replaceState(null, "", `?${new URLSearchParams({ moment: field.value })}`));
