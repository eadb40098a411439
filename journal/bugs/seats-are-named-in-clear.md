# Anybody with a dish sees each seat's number and channels (open)

**Cause.** It is part of [the design](../entitlements.md). A seat finds its own wrap by the place in the tree and the package, which air beside the wrapped secret.

**No fix was tried,** since it needs a new format of keys on air. `Seats.AreNotNamedToADishWithNoFile` is a strict expected failure.
