// Prints the totals and the profits of a saved portfolio.
import java.nio.file.Path;
import java.time.Duration;
import kestrel.*;

public final class SavedProfit {
  public static void main(String[] arguments) {
    try (Terminal terminal = new Terminal(Path.of(arguments[0]));
        Portfolio portfolio = terminal.portfolio(new byte[0], "portfolio", arguments[1], "saved", "1")) {
      Portfolio.Valuation valuation = portfolio.value(Duration.ofMinutes(2));
      System.out.println(valuation.totals() + " " + valuation.profits());
    }
  }
}
