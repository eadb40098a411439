# A roll kept a price beside a new split, currency, multiplier or company

Model testers rolled a share that had ticked. The file's split, currency, multiplier or ISIN was published and the streamed price stayed, so complete totals were out by a factor of 2 to 100.
A cleared date hid the next split, and a reused ticker was valued at the dead company's last price. The loader decided each field alone.

It now refuses a row that would leave a price beside terms that are not its own, and a marked key that comes back loses the prices that its file lacks. See [the design](../origins-of-values.md).
A model tester broke the first fix with an announced split, a correction, a streamed bid and both options at once, which the design describes.
The tests are in `rulings_test.cpp`, with a seeded history in which each price tells its currency.
