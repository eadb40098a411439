// Prints the entries of a tape after an id, through the C interface.
import java.nio.file.Path;
import java.time.Duration;
import kestrel.*;

public final class FollowTape {
  public static void main(String[] arguments) {
    try (Terminal terminal = new Terminal(Path.of(arguments[0]));
        Tape tape = terminal.tape(arguments[1], arguments[2], "last")) {
      for (boolean more = true; more; ) {
        try (Answer entries = tape.next(Duration.ofMinutes(2))) {
          System.out.println("lost " + entries.lost() + " withdrawn " + entries.withdrawn());
          for (int row = 0; row < entries.rows(); ++row) System.out.println(entries.key(row) + " " + entries.value(row, 0));
          more = entries.more();
          if (!more) System.out.println(entries.position());
        } catch (KestrelException waiting) {
          if (waiting.kind() != KestrelException.Kind.WAITING) throw waiting;
        }
      }
    }
  }
}
