# A server that has just started airs no pages

**Found by** an audit in [unreleased work](../unreleased-work.md), which handed the air to a server as soon as that was healthy.

**How it shows.** Reports air, but pages do not, so a cold terminal waits. With 40,000 records in three channels, the first pages left about
2.5 s after such a takeover. On two overloaded cores it took about 25 s, and one channel's real cycle reached 48 s. No answer was wrong.

**Cause.** A starting server trains its own first models, in threads that give way to updates. It drops the sender's models until it has those,
but is ready before then. We read this in the code, and did not profile the overloaded runs.

**Fix.** It takes the sender's models as soon as it has heard them all, and drops what its own first training gives. That bounds the wait on an overloaded machine.
Models air every 3.5 s, so a server that takes over sooner than that must still train its own, unless it has [saved them](../overload.md#models). That leaves only a server with an empty disk.

**Tests.** `Models.AreAdoptedByAServerThatHasYetToTrainItsOwn`. `SavedModels.AreReadyInEveryChannelOfAServerThatHasOnlyJustStarted`. `Models.AreReadyInAServerThatHasOnlyJustStartedOnAnEmptyDisk` is a strict expected failure for the rest.
