// Has functions fail inside withSnapshot, and prints what reaches the caller.
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import kestrel.*;

public final class FailingFunctions {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  @SuppressWarnings("unchecked")
  static <T extends Throwable> Object undeclared(Throwable failure) throws T {
    throw (T) failure;
  }

  static Object failBesideReaders(Snapshot snapshot) {
    var reads = new Semaphore(0);
    for (int reader = 0; reader < 3; ++reader) {
      new Thread(() -> {
        try {
          for (;; reads.release()) snapshot.read(Request.prefix("K", 1000), PATIENCE).close();
        } catch (IllegalStateException | KestrelException ended) {
          reads.release(3);
        }
      }).start();
    }
    reads.acquireUninterruptibly(3);
    throw new ArithmeticException();
  }

  public static void main(String[] arguments) {
    try (Terminal terminal = new Terminal(Path.of(arguments[0]))) {
      try {
        terminal.withSnapshot(snapshot -> undeclared(new IOException("undeclared")), PATIENCE);
      } catch (Exception failure) {
        System.out.println(failure);
      }
      int failures = 0;
      for (int round = 0; round < 100; ++round) {
        try {
          terminal.withSnapshot(FailingFunctions::failBesideReaders, PATIENCE);
        } catch (ArithmeticException failure) {
          ++failures;
        }
      }
      System.out.println(failures + " failures");
    }
  }
}
