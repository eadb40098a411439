package kestrel;

import com.sun.jna.Pointer;
import java.time.Duration;

/** Gives a tape's entries once each and in order. For one thread at a time. */
public final class Tape extends Owner {
  Tape(Pointer tape) {
    super(tape, C::kestrel_tape_free);
  }

  /**
   * Waits for entries, whose keys are their ids, and gives null at the timeout. Look at the answer's lost() and
   * withdrawn(). If it throws as unavailable, call again: nothing has been skipped.
   */
  public Answer next(Duration timeout) {
    Pointer answer = use(tape -> C.result(out -> C.kestrel_tape_next(tape, Terminal.millis(timeout), out)));
    return answer == null ? null : new Answer(answer);
  }
}
