#include "tools/loader/ownership.h"

#include <algorithm>
#include <map>
#include <set>

#include "server/resp/resp_writer.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kRequestsInFlight = 64;

void keep_if(Differences& differences, const std::function<bool(const std::string&)>& is_foreign) {
  std::erase_if(differences.deletes, [&](const std::string& key) {
    const bool foreign = is_foreign(key);
    if (foreign) differences.kept.push_back(key);
    return foreign;
  });
}

bool has_any_prefix(std::string_view key, const std::vector<std::string>& prefixes) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
}

/// The fields that every row fills, each with the word that all rows have there, or else empty.
std::map<FieldIndex, std::string> traits_of(const importer::ImportedFile& file) {
  std::map<FieldIndex, std::string> traits;
  if (file.records.size() == 0) return traits;
  const Row first = file.records.row(0);
  for (const FieldIndex field : file.fields) {
    const auto* text = std::get_if<std::string>(&first[field]);
    // Text with digits may be the day's date.
    const bool is_word =
        text != nullptr && file.records.size() > 1 && text->find_first_of("0123456789") == std::string::npos;
    traits[field] = is_word ? *text : "";
  }
  for (std::size_t index = 0; index < file.records.size(); ++index) {
    const Row row = file.records.row(index);
    std::erase_if(traits, [&](const auto& trait) { return !has_value(row[trait.first]); });
    for (auto& [field, word] : traits) {
      if (row[field] != first[field]) word.clear();
    }
  }
  return traits;
}

}  // namespace

void keep_others_keys(const KeyRights& rights, const importer::RecordSet& records, Differences& differences) {
  std::vector<std::string> others = rights.others_prefixes;
  for (std::size_t index = 0; index < records.size() && !others.empty(); ++index)
    std::erase_if(others, [&](const std::string& prefix) { return records.key(index).starts_with(prefix); });
  keep_if(differences, [&](const std::string& key) {
    return has_any_prefix(key, others) ||
           (!rights.own_prefixes.empty() && !has_any_prefix(key, rights.own_prefixes));
  });
}

void keep_unlisted_keys(const FeedLedger& ledger, SeriesId series, Differences& differences) {
  keep_if(differences, [&](const std::string& key) { return ledger.series_of(key) != series; });
}

void keep_unlike_records(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                         Differences& differences) {
  const std::map<FieldIndex, std::string> traits = traits_of(file);
  if (traits.empty()) return;
  std::size_t asked = 0;
  std::size_t answered = 0;
  std::set<std::string> unlike;
  const auto next = [&]() -> std::optional<std::string> {
    if (asked == differences.deletes.size()) return std::nullopt;
    std::string request;
    resp::RespWriter out(request);
    out.array(2 + traits.size());
    out.bulk("HMGET");
    out.bulk(differences.deletes[asked++]);
    for (const auto& [field, word] : traits) out.bulk(schema.fields[field].name);
    return request;
  };
  const auto read = [&](ReplyReader& replies) {
    const Reply values = replies.next();
    std::size_t index = 0;
    for (const auto& [field, word] : traits) {
      const std::optional<std::string_view> live = values[index++].text();
      if (!live || (!word.empty() && *live != format_value(schema.fields[field], word)))
        unlike.insert(differences.deletes[answered]);
    }
    ++answered;
  };
  link.run({kRequestsInFlight, next, read});
  keep_if(differences, [&](const std::string& key) { return unlike.contains(key); });
}

}  // namespace kestrel::loader
