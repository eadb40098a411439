# A large valuation was older than it said

A model tester watched 100,000 holdings, and the ages left out 0.16 to 1.0 s. With 500 they left out 1 ms. The age was fixed when the terminal gave
the prices, before the valuation was computed and spelled, and `sent_ns` was taken after both.

Now whatever spells an age adds the time since `Stamp::given`, and spells it last. That holds for reads too. A reply with `progress=1` has `sent_ns`,
so a single answer through a daemon also has the time that it took to carry. The tester's script now measures 0.03 s left out with a terminal of the
command's own and 0.08 s through a daemon, which is the copying of a line of over 20 MB after its age is fixed.

Test: `JsonForms.AnAgeHasTheTimeSinceTheTerminalGaveTheAnswer`.
