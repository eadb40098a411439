package kestrel;

import com.sun.jna.Pointer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Owns an object of the C library. That is freed once it has been closed and no call uses it. */
abstract class Owner implements AutoCloseable {
  private final Pointer pointer;
  private final Consumer<Pointer> free;
  private int users = 1;
  private boolean closed;

  Owner(Pointer pointer, Consumer<Pointer> free) {
    this.pointer = pointer;
    this.free = free;
  }

  final <T> T use(Function<Pointer, T> call) {
    synchronized (this) {
      if (closed) throw new IllegalStateException("it is closed");
      ++users;
    }
    try {
      return call.apply(pointer);
    } finally {
      leave();
    }
  }

  void endCalls(Pointer object) {}

  private synchronized void leave() {
    if (--users == 0) free.accept(pointer);
  }

  @Override
  public synchronized void close() {
    if (closed) return;
    closed = true;
    endCalls(pointer);
    leave();
  }
}
