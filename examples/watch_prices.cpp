// Watches the keys that start with a prefix, such as an option chain, for a number of answers.
//
//     watch_prices terminal.toml PREFIX FIELD ANSWERS
#include <kestrel/terminal.h>

#include <iostream>

int main(int count, char** arguments) try {
  if (count != 5) throw std::invalid_argument("usage: watch_prices terminal.toml PREFIX FIELD ANSWERS");
  kestrel::Terminal terminal(arguments[1]);
  const kestrel::Watch watch =
      terminal.watch({.fields = std::vector<std::string>{arguments[3]}, .prefix = arguments[2]});

  for (int left = std::stoi(arguments[4]); left > 0;) {
    const std::optional<kestrel::WatchUpdate> update = watch.next(std::chrono::seconds(1));
    if (!update) continue;
    if (!update->answer) {
      std::cerr << kestrel::name_of(update->progress.readiness) << ": " << update->progress.reason << '\n';
      continue;
    }
    std::cout << update->answer->stamp.version;
    for (const kestrel::Record& record : update->answer->records) {
      std::cout << ' ' << record.key << '=' << kestrel::to_text(record.cells[0]);
    }
    std::cout << (update->answer->more ? " and more" : "") << std::endl;
    --left;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
