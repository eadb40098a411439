// Makes each call of the Java package on the tests' market, and prints what it gets.
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import kestrel.*;

public final class EveryCall {
  public static void main(String[] arguments) {
    Duration patience = Duration.ofMinutes(2);
    try (Terminal terminal = new Terminal(Path.of(arguments[0]))) {
      Request request = Request.keys(List.of("K0002", "n\u00f6ne"), "bid", "volume", "name");
      try (Answer answer = terminal.read(request, patience)) {
        System.out.println(answer.fields() + " " + List.of(answer.value(0, 0), answer.value(0, 1), answer.value(0, 2)));
        System.out.println(answer.key(1).equals("n\u00f6ne") + " " + answer.status(1) + " " + answer.value(1, 0));
        System.out.println(Arrays.toString(answer.numbers(0, -1)) + " " + answer.leftOut());
      }
      Request search = Request.prefix("", 9, "bid").where("name~comp", "bid=9,10").orderBy("-bid");
      try (Answer answer = terminal.read(search, patience)) {
        System.out.println(answer.key(0) + " " + answer.key(1));
      }
      int[] runs = {0};
      System.out.println(terminal.<String>withSnapshot(snapshot -> {
        try (Snapshot past = terminal.pin(Instant.ofEpochSecond(1));
            Answer answer = (++runs[0] == 1 ? past : snapshot).read(Request.prefix("K", 1).after("K0004"), patience)) {
          return answer.key(0) + " " + answer.more() + " " + runs[0];
        }
      }, patience));
      try (Portfolio portfolio = terminal.portfolio("symbol,quantity\nK0002,4\n".getBytes(), "price", "ask")) {
        Portfolio.Valuation valuation = portfolio.value(patience);
        System.out.println(valuation.totals() + " " + valuation.partial() + " " + valuation.stamp().silentPublishers());
      }
      try (Watch watch = terminal.watch(Request.keys(List.of("K0002"), "colour"), false)) {
        watch.read(patience);
      } catch (KestrelException refused) {
        System.out.println(refused.kind() + " " + terminal.statusJson().contains("readings"));
      }
    }
  }
}
