#include "tools/loader/load_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/loads/key_ledger.h"
#include "tools/loader/batch_numbers.h"
#include "tools/loader/series_id.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kMostFileNameBytes = 48;
constexpr std::size_t kTagDigits = 6;
constexpr char kPartMark = '+';

/// Gives a load a name that an operator can recognise, and type without quotes.
std::string name_for(const std::filesystem::path& file) {
  std::string name = file == "-" ? "stdin" : file.filename().string().substr(0, kMostFileNameBytes);
  const auto is_awkward = [](unsigned char letter) {
    return std::isalnum(letter) == 0 && letter != '.' && letter != '-';
  };
  std::ranges::replace_if(name, is_awkward, '_');
  return name + "@" + unique_tag().substr(0, kTagDigits);
}

std::string source_of(std::string_view kind, const importer::ImportedFile& file, std::uint64_t hash) {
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

std::string source_of_file(const importer::ImportedFile& file) {
  return source_of("file", file, hash_of_keys(file.records));
}

std::string source_of_roll(const importer::ImportedFile& file, const RollPlan& plan) {
  return source_of("roll", file, plan.reach) + kPartMark +
         source_of("keys", file, plan.bounds + hash_of_keys(file.records));
}

bool sources_match(std::string_view one, std::string_view other) {
  const auto first = [](std::string_view source) { return source.substr(0, source.find(kPartMark)); };
  const auto last = [](std::string_view source) { return source.substr(source.rfind(kPartMark) + 1); };
  return first(one) == first(other) || last(one) == last(other);
}

LoadMarks::LoadMarks(const std::filesystem::path& file, std::string source, std::vector<ListedLoad> finishes)
    : name_(name_for(file)), source_(std::move(source)), finishes_(std::move(finishes)) {}

void LoadMarks::cover(const Schema& schema, const importer::ImportedFile& file,
                      const Differences& differences) {
  std::vector<std::string_view> keys(differences.deletes.begin(), differences.deletes.end());
  for (const RecordToWrite& write : differences.writes) keys.push_back(file.records.key(write.index));
  if (keys.empty()) return;
  const auto [first, last] = std::ranges::minmax(keys);
  scope_ = {std::string(first), std::string(last)};
  // A key that comes or goes changes the answer for every field.
  if (!differences.deletes.empty() || std::ranges::any_of(differences.writes, &RecordToWrite::is_new)) return;
  for (const FieldIndex field : file.fields) scope_.push_back(schema.fields[field].name);
}

std::vector<std::string> LoadMarks::commands(bool first, bool last) const {
  if (!first) return {request_of({"KESTREL.LOAD", last ? "END" : "PART", name_})};
  std::vector<std::string> commands;
  commands.reserve(finishes_.size() + 1);
  for (const ListedLoad& load : finishes_)
    commands.push_back(request_of({"KESTREL.LOAD", "CLEAR", load.name, load.batches}));
  if (last) return commands;
  std::vector<std::string_view> words{"KESTREL.LOAD", "BEGIN", name_, source_};
  words.insert(words.end(), scope_.begin(), scope_.end());
  commands.push_back(request_of(words));
  return commands;
}

}  // namespace kestrel::loader
