package kestrel;

import com.sun.jna.Pointer;
import java.time.Duration;

/** A standing request. Nothing is queued, so a slow caller skips ahead. */
public final class Watch extends Owner {
  Watch(Pointer watch) {
    super(watch, C::kestrel_watch_free);
  }

  /** The whole answer at the newest version. */
  public Answer read(Duration timeout) {
    return new Answer(use(watch -> C.result(out -> C.kestrel_watch_read(watch, Terminal.millis(timeout), out))));
  }

  /** Waits for news, and gives null at the timeout. If it throws as unavailable, drop what you hold and go on. */
  public Answer next(Duration timeout) {
    Pointer answer = use(watch -> C.result(out -> C.kestrel_watch_next(watch, Terminal.millis(timeout), out)));
    return answer == null ? null : new Answer(answer);
  }
}
