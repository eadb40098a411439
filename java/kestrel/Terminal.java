package kestrel;

import com.sun.jna.Pointer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Answers each read from one committed version. Any thread may call it. Close all that it gives out. */
public final class Terminal extends Owner {
  public enum Sharing { AUTOMATIC, ATTACHED, PRIVATE }

  /** Attaches to the machine's terminal, or runs one if there is none. */
  public Terminal(Path terminalFile) {
    this(terminalFile, null, Sharing.AUTOMATIC);
  }

  public Terminal(Path terminalFile, Path stateFolder, Sharing sharing) {
    super(C.result(out -> C.kestrel_open(
        terminalFile.toString(), stateFolder == null ? null : stateFolder.toString(), sharing.ordinal(), out)),
        C::kestrel_terminal_free);
  }

  public Answer read(Request request, Duration timeout) {
    return new Answer(use(terminal -> request.use(
        asked -> C.result(out -> C.kestrel_read(terminal, asked, millis(timeout), out)))));
  }

  /** With `changes`, updates leave out the rows that have not changed. */
  public Watch watch(Request request, boolean changes) {
    return new Watch(use(terminal -> request.use(
        asked -> C.result(out -> C.kestrel_watch_new(terminal, asked, changes ? 1 : 0, out)))));
  }

  /** Follows a tape after that id, or with null from its oldest entry. With no fields it gives all. */
  public Tape tape(String name, String after, String... fields) {
    return tape(name, after, -1, fields);
  }

  /** The same, from so many of its newest entries. */
  public Tape tape(String name, long last, String... fields) {
    if (last < 0) throw new IllegalArgumentException("the count is negative");
    return tape(name, null, last, fields);
  }

  private Tape tape(String name, String after, long last, String[] fields) {
    Pointer names = fields.length == 0 ? null : C.list(List.of(fields));
    return new Tape(use(terminal -> C.result(
        out -> C.kestrel_tape_new(terminal, C.whole(name), names, C.whole(after), last, out))));
  }

  public Snapshot pin() {
    return pin(Instant.EPOCH);
  }

  /** Pins the first version from that time on, which is the same on every terminal. */
  public Snapshot pin(Instant time) {
    long nanos = Duration.between(Instant.EPOCH, time).toNanos();
    return new Snapshot(use(own -> C.result(out -> C.kestrel_pin(own, nanos, out))), C::kestrel_snapshot_free);
  }

  /** For reads that depend on each other. The function runs again if its snapshot aborts. */
  public <T> T withSnapshot(Function<Snapshot, T> function, Duration timeout) {
    var last = new C.SnapshotFunction() {
      T result;
      Throwable failure;

      @Override
      public int run(Pointer lent, Pointer context) {
        var unused = new Semaphore(0);
        try (Snapshot snapshot = new Snapshot(lent, pointer -> unused.release())) {
          failure = null;
          result = function.apply(snapshot);
          return C.OK;
        } catch (Throwable thrown) {
          failure = thrown;
          return thrown instanceof KestrelException own ? own.code : C.OK;
        } finally {
          // The snapshot ends with this call, and other threads may still be reading it.
          unused.acquireUninterruptibly();
        }
      }
    };
    int code = use(terminal -> C.kestrel_with_snapshot(terminal, last, null, millis(timeout)));
    if (last.failure != null) rethrow(last.failure);
    C.check(code);
    return last.result;
  }

  /** Other languages of the JVM throw checked exceptions without declaring them. */
  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void rethrow(Throwable failure) throws T {
    throw (T) failure;
  }

  /** `options` are names and values in turn, as kestrel_portfolio_new takes them. */
  public Portfolio portfolio(byte[] holdings, String... options) {
    return new Portfolio(use(terminal -> C.result(
        out -> C.kestrel_portfolio_new(terminal, holdings, holdings.length, C.list(List.of(options)), out))));
  }

  public String statusJson() {
    Pointer json = use(terminal -> C.result(out -> C.kestrel_status_json(terminal, out)));
    try {
      return json.getString(0, "UTF-8");
    } finally {
      C.kestrel_json_free(json);
    }
  }

  @Override
  void endCalls(Pointer terminal) {
    C.kestrel_close(terminal);
  }

  static long millis(Duration timeout) {
    return Math.max(timeout.toMillis(), 0);
  }
}
