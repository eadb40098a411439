# Two kinds of frozen price are not named

**Found by** a reading of the project's own records. They are open.

| What happens | Why it is not mended | Expected failure |
|---|---|---|
| A publisher that has only loaded has no deadline, though its stream may never have connected, or only in a lost history. | Its log is the same as a loader's. A deadline for both would make every loader's totals partial after 30 s. That was not built. | `Silent.IsOneThatLoadsAndWhoseStreamNeverConnects` |
| Values that narrower rights leave behind have no warning while their publisher lives. | The feed does not know who wrote a value, so nothing could end the warning. That was not built. | `Silent.IsOneForTheValuesThatItsNarrowerRightsLeaveBehind` |
