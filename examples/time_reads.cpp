// Times warm reads. Each line of the input is one read's keys, split by tabs. Each line of the output is its
// milliseconds, its version and the values of all its records, split by tabs.
//
//     time_reads terminal.toml [FIELD...] < reads.tsv
#include <kestrel/terminal.h>

#include <iostream>
#include <sstream>

int main(int count, char** arguments) try {
  using Clock = std::chrono::steady_clock;
  if (count < 2) throw std::invalid_argument("usage: time_reads terminal.toml [FIELD...] < reads.tsv");
  kestrel::Terminal terminal(arguments[1]);
  for (std::string line; std::getline(std::cin, line);) {
    kestrel::Request request;
    if (count > 2) request.fields.emplace(arguments + 2, arguments + count);
    std::istringstream keys(line);
    for (std::string key; std::getline(keys, key, '\t');) request.keys.push_back(key);

    const Clock::time_point start = Clock::now();
    const kestrel::Answer answer = terminal.read(request, std::chrono::minutes(5));
    const std::chrono::duration<double, std::milli> taken = Clock::now() - start;
    std::cout << taken.count() << '\t' << answer.stamp.version;
    for (const kestrel::Record& record : answer.records) {
      for (const kestrel::Cell& cell : record.cells) std::cout << '\t' << kestrel::to_text(cell);
    }
    std::cout << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
