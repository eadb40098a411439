package kestrel;

import com.sun.jna.Pointer;
import java.time.Duration;
import java.util.function.Consumer;

/** Any number of reads at one version, until that is too old. */
public final class Snapshot extends Owner {
  Snapshot(Pointer snapshot, Consumer<Pointer> free) {
    super(snapshot, free);
  }

  public Answer read(Request request, Duration timeout) {
    return new Answer(use(snapshot -> request.use(
        asked -> C.result(out -> C.kestrel_snapshot_read(snapshot, asked, Terminal.millis(timeout), out)))));
  }
}
