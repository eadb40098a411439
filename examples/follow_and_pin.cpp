// Reads a record, then the record that one of its fields names: first as a function transaction, then in a
// snapshot, which finishes even if such links keep moving.
//
//     follow_and_pin terminal.toml KEY LINK_FIELD FIELD
#include <kestrel/terminal.h>

#include <iostream>

namespace {

kestrel::Request one(const std::string& key, const std::string& field) {
  return {.keys = {key}, .fields = std::vector{field}};
}

std::string value_of(const kestrel::Answer& answer) {
  const kestrel::Record& record = answer.records.front();
  if (!record.present) throw std::runtime_error("'" + record.key + "' is absent");
  return kestrel::to_text(record.cells.front());
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 5) throw std::invalid_argument("usage: follow_and_pin terminal.toml KEY LINK_FIELD FIELD");
  kestrel::Terminal terminal(arguments[1]);
  const kestrel::Request link = one(arguments[2], arguments[3]);
  const kestrel::Wait wait(std::chrono::minutes(5));

  std::string value;
  const auto follow = [&](kestrel::Transaction& transaction) {
    value = value_of(transaction.read(one(value_of(transaction.read(link)), arguments[4])));
  };
  const kestrel::Stamp stamp = terminal.transact(follow, wait);
  std::cout << "newest " << stamp.version << ' ' << value << '\n';

  const auto follow_pinned = [&](const kestrel::Snapshot& snapshot) {
    const std::string target = value_of(snapshot.read(link, wait));
    const kestrel::Answer answer = snapshot.read(one(target, arguments[4]), wait);
    std::cout << "pinned " << answer.stamp.version << ' ' << value_of(answer) << '\n';
  };
  terminal.with_snapshot(follow_pinned, wait);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
