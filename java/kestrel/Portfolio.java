package kestrel;

import com.sun.jna.Pointer;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** A holdings file whose prices are kept in hand. */
public final class Portfolio extends Owner {
  /** The totals are by currency, and complete only if it is not partial. The JSON has every position. */
  public record Valuation(Stamp stamp, boolean partial, Map<String, BigDecimal> totals, String json, Map<String, Profit> profits) {}

  /** Of one total. Each is null unless it is known for every line. */
  public record Profit(BigDecimal cost, BigDecimal gain, BigDecimal dayChange) {}

  Portfolio(Pointer portfolio) {
    super(portfolio, C::kestrel_portfolio_free);
  }

  public Valuation value(Duration timeout) {
    Pointer made = use(held -> C.result(out -> C.kestrel_portfolio_value(held, Terminal.millis(timeout), out)));
    try {
      Map<String, BigDecimal> totals = new LinkedHashMap<>();
      Map<String, Profit> profits = new LinkedHashMap<>();
      for (Pointer total : made.getPointer(8).getPointerArray(0)) {
        totals.put(C.text(total, 0), amount(total, 8));
        profits.put(C.text(total, 0), new Profit(amount(total, 16), amount(total, 24), amount(total, 32)));
      }
      return new Valuation(Stamp.at(made.getPointer(0)), made.getInt(24) != 0, totals, C.text(made, 16), profits);
    } finally {
      C.kestrel_valuation_free(made);
    }
  }

  private static BigDecimal amount(Pointer total, int offset) {
    String text = C.text(total, offset);
    return text.isEmpty() ? null : new BigDecimal(text);
  }
}
