// Reads one field of some keys, all at one version.
//
//     read_prices terminal.toml FIELD KEY...
#include <kestrel/terminal.h>

#include <iostream>

int main(int count, char** arguments) try {
  if (count < 4) throw std::invalid_argument("usage: read_prices terminal.toml FIELD KEY...");
  kestrel::Terminal terminal(arguments[1]);
  kestrel::Request request;
  request.fields = std::vector<std::string>{arguments[2]};
  request.keys.assign(arguments + 3, arguments + count);

  const kestrel::Answer answer = terminal.read(request, std::chrono::minutes(2));

  std::cout << "version " << answer.stamp.version << '\n';
  for (const kestrel::Record& record : answer.records) {
    std::cout << record.key << ' ' << (record.present ? kestrel::to_text(record.cells[0]) : "absent") << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
