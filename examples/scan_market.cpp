// Reads every key of a feed at one version, each time that Enter is pressed. It prints the version, the
// number of records and the seconds taken.
//
//     scan_market terminal.toml FIELD...
#include <kestrel/terminal.h>

#include <iostream>

int main(int count, char** arguments) try {
  using Clock = std::chrono::steady_clock;
  if (count < 3) throw std::invalid_argument("usage: scan_market terminal.toml FIELD...");
  kestrel::Terminal terminal(arguments[1]);
  const kestrel::Request request{.fields = std::vector<std::string>(arguments + 2, arguments + count)};
  for (std::string line; std::getline(std::cin, line);) {
    const Clock::time_point start = Clock::now();
    std::uint64_t version = 0;
    std::size_t records = 0;
    kestrel::Scan scan = terminal.scan_all(request);
    while (const std::optional<kestrel::Answer> piece = scan.next(std::chrono::minutes(5))) {
      version = piece->stamp.version;
      records += piece->records.size();
    }
    std::cout << version << ' ' << records << ' '
              << std::chrono::duration<double>(Clock::now() - start).count() << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
