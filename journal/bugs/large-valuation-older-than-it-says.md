# A large valuation is older than it says

Open, with no test, and no fix was tried. A model tester watched 100,000 holdings, and the ages left out 0.16 to 1.0 s. With 500 they left out 1 ms.

The age is fixed when the terminal gives the prices, before `Valuer::complete` and `to_json`, and `sent_ns` is taken after both. Each of the two
could add the time since `Stamp::given`.
