#include "tools/loader/load_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/loads/key_ledger.h"
#include "tools/loader/batch_numbers.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kMostFileNameBytes = 48;
constexpr std::size_t kTagDigits = 6;

/// Gives a load a name that an operator can recognise, and type without quotes.
std::string name_for(const std::filesystem::path& file) {
  std::string name = file == "-" ? "stdin" : file.filename().string().substr(0, kMostFileNameBytes);
  const auto is_awkward = [](unsigned char letter) {
    return std::isalnum(letter) == 0 && letter != '.' && letter != '-';
  };
  std::ranges::replace_if(name, is_awkward, '_');
  return name + "@" + unique_tag().substr(0, kTagDigits);
}

std::string kind_by_hash(std::string_view kind, const importer::FileRecords& file, std::uint64_t hash) {
  Bytes identity;
  Writer(identity).fixed(hash);
  std::vector<FieldIndex> fields = file.fields;
  std::ranges::sort(fields);
  for (const FieldIndex field : fields) Writer(identity).varint(field);
  return fmt::format("{}-{:016x}", kind, loads::key_hash(as_text(identity)));
}

}  // namespace

std::vector<ListedLoad> unfinished_loads(FeedLink& link) {
  std::vector<ListedLoad> loads;
  link.ask({"KESTREL.LOADS"}, [&](ReplyReader& replies) {
    const Reply list = replies.next();
    for (std::size_t at = 0; at < list.size(); ++at) {
      const auto word = [&](std::size_t index) { return std::string(list[at][index].text().value_or("")); };
      loads.push_back({word(0), word(1), word(2)});
    }
  });
  return loads;
}

void send_clear(FeedLink& link, std::string_view name) {
  BatchNumbers().commit(link, request_of({"KESTREL.LOAD", "CLEAR", name}));
}

std::string kind_of_file(const importer::FileRecords& file) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < file.records.size(); ++index)
    sum += loads::key_hash(file.records.key(index));
  for (const std::string& key : file.deletes) sum -= loads::key_hash(key);
  return kind_by_hash("file", file, sum);
}

std::string kind_of_load(std::string_view verb, const importer::FileRecords& file, std::string_view source) {
  return kind_by_hash(verb, file, loads::key_hash(source));
}

bool is_same_old_roll(const ListedLoad& load, std::size_t sources) {
  return sources == 1 && load.kind.starts_with("roll-") && load.kind.find("+keys-") != std::string::npos;
}

LoadMarks::LoadMarks(const std::filesystem::path& file, std::string kind, std::vector<ListedLoad> finishes)
    : name_(name_for(file)), kind_(std::move(kind)), finishes_(std::move(finishes)) {}

void LoadMarks::cover(const Schema& schema, const importer::FileRecords& file, const LoadPlan& plan) {
  std::vector<std::string_view> keys;
  keys.reserve(plan.size());
  for (const KeyToClaim& claim : plan.claims) keys.emplace_back(claim.key);
  for (const RecordToWrite& write : plan.writes) keys.push_back(file.records.key(write.index));
  if (keys.empty()) return;
  const auto [first, last] = std::ranges::minmax(keys);
  scope_ = {std::string(first), std::string(last)};
  // A key that comes, goes or is marked changes the answer for every field.
  const auto drops = [](const KeyToClaim& claim) { return claim.kind != SourceClaim::Kind::kShare; };
  const auto goes_beyond = [](const RecordToWrite& write) {
    return write.lists || write.ruling.cleared.any();
  };
  if (std::ranges::any_of(plan.claims, drops) || std::ranges::any_of(plan.writes, goes_beyond)) return;
  for (const FieldIndex field : file.fields) scope_.push_back(schema.fields[field].name);
}

std::vector<std::string> LoadMarks::commands(bool first, bool last) const {
  if (!first) return {request_of({"KESTREL.LOAD", last ? "END" : "PART", name_})};
  std::vector<std::string> commands;
  commands.reserve(finishes_.size() + 1);
  for (const ListedLoad& load : finishes_)
    commands.push_back(request_of({"KESTREL.LOAD", "CLEAR", load.name, load.batches}));
  if (last) return commands;
  std::vector<std::string_view> words{"KESTREL.LOAD", "BEGIN", name_, kind_};
  words.insert(words.end(), scope_.begin(), scope_.end());
  commands.push_back(request_of(words));
  return commands;
}

}  // namespace kestrel::loader
