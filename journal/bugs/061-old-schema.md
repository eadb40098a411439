# A lagging server, or an open MULTI, used an old schema

**Found by** four model testers, separately.

**How it showed.** `HGETALL` gave half of an acknowledged write. A time was stored an hour off. A new field got a permanent
`ERR`, even in the retry of a committed batch, and `load` followed old options.

**Cause.** A command was tied to the schema that its server had when it was parsed, or when `MULTI` came.

**Fix.** Fields are only ever appended, so an old schema can mislead in just four ways.

| Way | Now |
|---|---|
| A row has fields that it lacks | The reply is spelled with the server's latest schema, which is at least that of the version read. |
| A field seems unknown | The server catches up with the log, and parses the command again. If it cannot, the refusal is temporary. One catch-up covers all the input received before it. |
| `KESTREL.SCHEMA` | The same catch-up comes first. |
| A time is read with an old `utc_offset` | The batch names the offset, and the broadcaster refuses it for now if the feed's differs. |

An open `MULTI` takes up each later schema. It is refused if its server skips entries, as at a restore. Refusing every
batch with an old schema version would be shorter, but would refuse publishers' ticks at each `add-field`.

**Cost.** `KESTREL.SCHEMA` and an unknown field take a trip through the log, and need a quorum.

**Tests.** `resp/schema_change_test.cpp`, and `BatchGateTest.ATimeMustHaveBeenReadWithTheFeedsPresentOffset`.
