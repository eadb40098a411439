// Times reads of prices through Java, and prints them as timer.cpp does.
//
//     java Timer.java terminal.toml prices.tsv KEYS READS
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.*;

public final class Timer {
  static void time(String name, int reads, Supplier<Request> draw, Function<Request, Answer> read) throws Exception {
    // The compiler warms up first.
    for (long until = System.nanoTime() + 1_000_000_000; System.nanoTime() < until; ) once(draw.get(), read);
    System.out.print(name);
    for (int left = reads; left > 0; --left) {
      Request request = draw.get();
      Thread.sleep(10 + new Random().nextInt(20));
      System.out.print("\t" + once(request, read));
    }
    System.out.println();
  }

  static double once(Request request, Function<Request, Answer> read) {
    long begun = System.nanoTime();
    try (Answer answer = read.apply(request)) {
      for (int column = 0; column < 3; ++column) {
        if (answer.numbers(column, 0).length != request.keys().size()) throw new AssertionError("keys are missing");
      }
    }
    return (System.nanoTime() - begun) / 1000.0;
  }

  public static void main(String[] arguments) throws Exception {
    List<String> market = Files.readAllLines(Path.of(arguments[1])).stream().map(row -> row.split("\t")[0]).toList();
    int count = Integer.parseInt(arguments[2]);
    int reads = Integer.parseInt(arguments[3]);
    Duration patience = Duration.ofMinutes(5);
    Supplier<Request> draw = () ->
        Request.keys(new Random().ints(count, 0, market.size()).mapToObj(market::get).toList(), "bid", "ask", "last");
    try (Terminal terminal = new Terminal(Path.of(arguments[0]), null, Terminal.Sharing.ATTACHED)) {
      time("Java", reads, draw, request -> terminal.read(request, patience));
      try (Watch watch = terminal.watch(draw.get(), false)) {
        time("Watched: Java", reads, draw, request -> watch.read(patience));
      } catch (KestrelException failure) {
        if (failure.kind() != KestrelException.Kind.REFUSED) throw failure;
        System.out.println("Watched: Java\trefused");
      }
    }
  }
}
