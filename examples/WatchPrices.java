// Watches the keys that start with a prefix, such as an option chain, for a number of answers.
//
//     java -cp /usr/share/java/kestrel.jar WatchPrices.java terminal.toml PREFIX FIELD ANSWERS
import java.nio.file.Path;
import java.time.Duration;
import kestrel.Answer;
import kestrel.KestrelException;
import kestrel.Request;
import kestrel.Terminal;
import kestrel.Watch;

public final class WatchPrices {
  public static void main(String[] arguments) {
    try (Terminal terminal = new Terminal(Path.of(arguments[0]));
        Watch watch = terminal.watch(Request.prefix(arguments[1], 1000, arguments[2]), false)) {
      for (int left = Integer.parseInt(arguments[3]); left > 0; ) {
        try (Answer answer = watch.next(Duration.ofSeconds(1))) {
          if (answer == null) continue;
          StringBuilder line = new StringBuilder().append(answer.stamp().version());
          for (int row = 0; row < answer.rows(); ++row) line.append(" " + answer.key(row) + "=" + answer.value(row, 0));
          System.out.println(line);
          --left;
        } catch (KestrelException failure) {
          if (!failure.unavailable()) throw failure;
          System.err.println(failure.causeName() + ": " + failure.getMessage());
        }
      }
    }
  }
}
