#include "tools/loader/load_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "base/record/time_spelling.h"
#include "server/resp/load_commands.h"
#include "server/resp/resp_writer.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kKeysShown = 5;
/// The servers keep the whole of a deleted record for each old version on air.
constexpr std::uint32_t kAirBytesForADelete = 128;
constexpr std::uint32_t kAirBytesForAMark = 16;
constexpr std::size_t kMostClaimsOfStep = 2;
/// The rest are for the load's steps and turns.
constexpr std::size_t kMostClaimsInBatch = resp::kMaxLoadCommands / 4;

std::string_view verb_of(SourceClaim::Kind kind) {
  if (kind == SourceClaim::Kind::kList) return "LIST";
  if (kind == SourceClaim::Kind::kShare) return "SHARE";
  if (kind == SourceClaim::Kind::kImport) return "IMPORT";
  if (kind == SourceClaim::Kind::kDoubt) return "DOUBT";
  if (kind == SourceClaim::Kind::kRelease) return "RELEASE";
  return kind == SourceClaim::Kind::kDrop ? "DROP" : "DELETE";
}

}  // namespace

void object_unless(const Checks& overruled, Check check, Objection why, const std::string& reason) {
  if (!overruled.contains(check)) throw LoadRefused(why, reason + ", give " + option_against(check));
}

void LoadSummary::Keys::add(std::string_view key) {
  if (++count <= kKeysShown) first.emplace_back(key);
}

std::string LoadSummary::Keys::sample() const {
  std::vector<std::string> shown;
  std::ranges::transform(first, std::back_inserter(shown), in_quotes);
  if (count > shown.size()) shown.emplace_back("...");
  return fmt::to_string(fmt::join(shown, " "));
}

std::uint32_t LoadPlan::air_bytes_of(std::size_t step) const {
  if (step < writes.size()) return writes[step].air_bytes;
  return claims[step - writes.size()].kind == SourceClaim::Kind::kDelete ? kAirBytesForADelete
                                                                         : kAirBytesForAMark;
}

std::uint64_t LoadPlan::air_bytes() const {
  std::uint64_t total = 0;
  for (std::size_t step = 0; step < size(); ++step) total += air_bytes_of(step);
  return total;
}

void BatchText::add_step(std::size_t step) {
  if (step >= plan_.writes.size()) {
    const KeyToClaim& one = plan_.claims[step - plan_.writes.size()];
    return claim(one.kind, one.source, one.key, one.leaves);
  }
  // Unchanged values are sent too, so that the record equals its row even if somebody has changed it since it
  // was read.
  const RecordToWrite& write = plan_.writes[step];
  const Row row = file_.records.row(write.index);
  resp::RespWriter out(text_);
  const auto add = [&](FieldIndex field) {
    out.bulk(schema_.fields[field].name);
    out.bulk(format_published_value(schema_.fields[field], row[field]));
  };
  const loads::FieldSet unsent = write.ruling.left & ~write.ruling.shown;
  const std::size_t cleared = write.ruling.cleared.count();
  out.array(4 + 2 * (file_.fields.size() - unsent.count() + cleared));
  out.bulk("HSET");
  out.bulk(file_.records.key(write.index));
  add(kKeyField);
  for (const FieldIndex field : file_.fields) {
    if (!unsent[field]) add(field);
  }
  for (std::size_t field = 0; cleared > 0 && field < schema_.fields.size(); ++field) {
    if (!write.ruling.cleared[field]) continue;
    out.bulk(schema_.fields[field].name);
    out.bulk("");
  }
  ++commands_;
  writes_ = true;
  if (write.ruling.taken.any()) take(write.ruling.taken, file_.records.key(write.index));
  if (write.lists) claim(plan_.listing, plan_.source, file_.records.key(write.index));
}

void BatchText::claim(SourceClaim::Kind kind, std::string_view source, std::string_view key,
                      SeriesId leaves) {
  claims_[{kind, source, leaves}].push_back(key);
  ++claimed_keys_;
  claimed_bytes_ += key.size();
}

void BatchText::take(const loads::FieldSet& fields, std::string_view key) {
  std::vector<std::string_view> names;
  for (std::size_t field = 0; field < schema_.fields.size(); ++field) {
    if (fields[field]) names.emplace_back(schema_.fields[field].name);
  }
  takes_[names].push_back(key);
  ++claimed_keys_;
  claimed_bytes_ += key.size();
}

void BatchText::add_share(std::size_t index) {
  claim(SourceClaim::Kind::kShare, plan_.source, file_.records.key(index));
}

void BatchText::add_declaration() {
  if (plan_.declaration.empty()) return;
  std::vector<std::string_view> words{"KESTREL.LOAD"};
  words.insert(words.end(), plan_.declaration.begin(), plan_.declaration.end());
  add_command(request_of(words));
}

void BatchText::add_command(std::string_view spelled) {
  text_ += spelled;
  ++commands_;
}

void BatchText::add_keeps() {
  std::map<std::pair<std::string_view, bool>, std::vector<std::string_view>> commands;
  for (const auto& [prefix, streamed, by_anybody, field] : plan_.keeps) {
    std::vector<std::string_view>& words = commands[{prefix, by_anybody}];
    if (words.empty()) words = {"KESTREL.LOAD", by_anybody ? "KEEPANY" : "KEEP", prefix};
    words.insert(words.end(), {schema_.fields[field].name, schema_.fields[streamed].name});
  }
  for (const auto& [heading, words] : commands) add_command(request_of(words));
}

bool BatchText::has_room(std::size_t bytes) const {
  return text_.size() + claimed_bytes_ < bytes && claimed_keys_ + kMostClaimsOfStep <= resp::kMaxLedgerKeys &&
         claims_.size() + takes_.size() < kMostClaimsInBatch;
}

void BatchText::add_for_keys(const std::vector<std::string_view>& heading,
                             std::span<const std::string_view> keys) {
  // A command of this many keys is well within a request's limits.
  constexpr std::size_t kKeysInCommand = 4096;
  for (std::size_t start = 0; start < keys.size(); start += kKeysInCommand) {
    std::vector<std::string_view> words = heading;
    std::ranges::copy(keys.subspan(start, std::min(kKeysInCommand, keys.size() - start)),
                      std::back_inserter(words));
    add_command(request_of(words));
  }
}

std::pair<std::string, std::size_t> BatchText::finish() && {
  if (plan_.confirms_values || (writes_ && plan_.source.empty()))
    add_command(request_of({"KESTREL.LOAD", "UPDATES"}));
  if (writes_) add_keeps();
  for (const auto& [heading, keys] : claims_) {
    const auto& [kind, source, leaves] = heading;
    const std::string series = std::to_string(leaves);
    std::vector<std::string_view> words{"KESTREL.LOAD", verb_of(kind), source};
    if (leaves != 0) words = {"KESTREL.LOAD", "ADOPT", source, series};
    add_for_keys(words, keys);
  }
  for (const auto& [fields, keys] : takes_) {
    const std::string count = std::to_string(fields.size());
    std::vector<std::string_view> words{"KESTREL.LOAD", "TAKE", count};
    std::ranges::copy(fields, std::back_inserter(words));
    add_for_keys(words, keys);
  }
  return {std::move(text_), commands_};
}

}  // namespace kestrel::loader
