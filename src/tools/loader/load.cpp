#include "tools/loader/load.h"

#include <fmt/format.h>

#include <cmath>

#include "server/resp/request_parser.h"
#include "tools/loader/batch_sender.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kKeysShown = 5;

std::string ask_text(FeedLink& link, std::string_view command) {
  std::string text;
  link.ask({command}, [&](ReplyReader& replies) { text = replies.next().text().value_or(""); });
  return text;
}

double air_bytes_per_second(FeedLink& link) {
  constexpr std::string_view kName = "air_bits_per_second:";
  const std::string info = ask_text(link, "INFO");
  const std::size_t at = info.find(kName);
  if (at == std::string::npos) throw FormatError("the server does not state the rate of its air");
  const std::string_view rest = std::string_view(info).substr(at + kName.size());
  return static_cast<double>(resp::parse_count(rest.substr(0, rest.find('\r')), "the air's rate")) / 8;
}

LoadSummary summarize(const Differences& differences, const importer::RecordSet& records, double pace) {
  const auto add = [](LoadSummary::Keys& keys, std::string_view key) {
    if (++keys.count <= kKeysShown) keys.first.emplace_back(key);
  };
  LoadSummary summary{.unchanged = records.size() - differences.writes.size(),
                      .air_time = from_seconds(static_cast<double>(air_bytes_of(differences)) / pace)};
  for (const RecordToWrite& write : differences.writes) {
    add(write.is_new ? summary.listed : summary.changed, records.key(write.index));
  }
  for (const std::string& key : differences.deletes) add(summary.deleted, key);
  for (const std::string& key : differences.kept) add(summary.kept, key);
  return summary;
}

void guard_deletes(const Differences& differences, double max_percent) {
  if (differences.deletes.empty()) return;
  const std::size_t own_keys = differences.live_keys - differences.kept.size();
  const double percent =
      100 * static_cast<double>(differences.deletes.size()) / static_cast<double>(own_keys);
  if (percent <= max_percent) return;
  throw InputError(
      fmt::format("nothing was changed: the file lacks {} of {} live keys, which is more than {}%. "
                  "If they should all be deleted, give --max-delete-percent {}",
                  differences.deletes.size(), own_keys, max_percent, std::ceil(percent)));
}

void plan_deletes(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                  const LoadOptions& options, Differences& differences) {
  find_deletes(link, file.records, options.prefixes, differences);
  if (options.delete_others) return;
  keep_others_keys(options.rights, file.records, differences);
  if (const std::optional<KeyLedger> ledger = KeyLedger::read(options.ledger)) {
    keep_unlisted_keys(ledger->series_of(KeySet(file.records)), differences);
  } else {
    keep_unlike_records(link, schema, file, differences);
  }
}

/// The ledger may name keys that a load cut short never listed or deleted, so that the next run finishes it.
void enter_load(KeyLedger& ledger, const importer::RecordSet& records, const Differences& differences,
                bool is_roll) {
  KeySet keys(records);
  if (is_roll) {
    keys.add(KeySet(differences.deletes));
    return ledger.add_roll(keys);
  }
  std::vector<std::string> listed;
  for (const RecordToWrite& write : differences.writes) {
    if (write.is_new) listed.emplace_back(records.key(write.index));
  }
  ledger.add_load(keys, KeySet(listed));
}

/// A ledger that misses a load keeps too many keys, which is no reason to withhold the day's records. Only a
/// roll starts one, since nothing else knows all of a file's keys.
void update_ledger(const LoadOptions& options, const LoadListener& listener,
                   const std::function<void(KeyLedger&)>& change) {
  if (options.ledger.empty() || (!options.replace && !std::filesystem::exists(options.ledger))) return;
  try {
    KeyLedger::update(options.ledger, change);
  } catch (const std::system_error& error) {
    listener.on_note(
        fmt::format("A later --replace will not know this file's new keys as its own: {}", error.what()));
  }
}

}  // namespace

void load_file(const std::filesystem::path& file, const importer::ImportOptions& spelling,
               const FeedAccess& access, const LoadOptions& options, const LoadListener& listener) {
  FeedLink link(access,
                [&](std::string_view cause) { listener.on_note(fmt::format("Trying again: {}", cause)); });
  const Schema schema = schema_from_json(ask_text(link, "KESTREL.SCHEMA"));
  const double pace = air_bytes_per_second(link) * options.air_percent / 100;
  const importer::ImportedFile imported = importer::read_records(file, schema, spelling);
  for (const std::string& note : imported.notes) listener.on_note(note);
  if (options.replace && imported.bad_rows > 0) {
    throw InputError(
        "nothing was changed: --replace would delete the records of the bad rows, so mend them first");
  }
  Differences differences{.writes = find_writes(link, schema, imported)};
  if (options.replace) plan_deletes(link, schema, imported, options, differences);
  listener.on_plan(summarize(differences, imported.records, pace));
  guard_deletes(differences, options.max_delete_percent);
  if (options.dry_run) return;
  update_ledger(options, listener, [&](KeyLedger& ledger) {
    enter_load(ledger, imported.records, differences, options.replace);
  });
  const std::size_t total = differences.writes.size() + differences.deletes.size();
  try {
    send_differences(link, schema, imported, differences, pace,
                     [&](std::size_t done) { listener.on_progress(done, total); });
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{}\nThe load may be partly done. Running it again sends only the rest", error.what()));
  }
  if (differences.deletes.empty()) return;
  update_ledger(options, listener, [&](KeyLedger& ledger) { ledger.remove(KeySet(differences.deletes)); });
}

}  // namespace kestrel::loader
