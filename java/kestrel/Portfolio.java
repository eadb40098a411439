package kestrel;

import com.sun.jna.Pointer;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** A holdings file whose prices are kept in hand. */
public final class Portfolio extends Owner {
  /** The totals are by currency, and complete only if it is not partial. The JSON has every position. */
  public record Valuation(Stamp stamp, boolean partial, Map<String, BigDecimal> totals, String json) {}

  Portfolio(Pointer portfolio) {
    super(portfolio, C::kestrel_portfolio_free);
  }

  public Valuation value(Duration timeout) {
    Pointer made = use(held -> C.result(out -> C.kestrel_portfolio_value(held, Terminal.millis(timeout), out)));
    try {
      Map<String, BigDecimal> totals = new LinkedHashMap<>();
      for (Pointer total : made.getPointer(8).getPointerArray(0)) {
        totals.put(C.text(total, 0), new BigDecimal(C.text(total, 8)));
      }
      return new Valuation(Stamp.at(made.getPointer(0)), made.getInt(24) != 0, totals, C.text(made, 16));
    } finally {
      C.kestrel_valuation_free(made);
    }
  }
}
