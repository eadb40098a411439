#include "tools/loader/ownership.h"

#include <algorithm>
#include <map>
#include <regex>

#include "base/csv/column_name.h"
#include "base/record/limits.h"
#include "server/loads/key_ledger.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kRequestsInFlight = 64;

struct KeyRights {
  std::vector<std::string> own;  ///< An empty prefix allows every key.
  std::vector<std::string> others;
};

KeyRights ask_rights(FeedLink& link) {
  KeyRights rights;
  link.ask({"KESTREL.LEDGER", "PREFIXES"}, [&](ReplyReader& replies) {
    const Reply lists = replies.next();
    for (std::size_t at = 0; at < lists[0].size(); ++at)
      rights.own.emplace_back(lists[0][at].text().value_or(""));
    for (std::size_t at = 0; at < lists[1].size(); ++at)
      rights.others.emplace_back(lists[1][at].text().value_or(""));
  });
  return rights;
}

bool has_any_prefix(std::string_view key, const std::vector<std::string>& prefixes) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
}

/// Whether a record's word tells its stage of life, which says nothing of its source. One that is about to
/// be delisted often has a word of its own there.
bool tells_stage(std::string_view field, std::string_view word) {
  static const std::regex kField(
      "status|halt|suspen|delist|expired|tradeable|tradable|(^|is| )active|(trading|listing) ?(state|phase)");
  static const std::regex kWord(
      "(suspend|halt|delist|expir|matur|terminat|cancell?|clos|redeem|delet)ed|inactive|pending( "
      "delisting)?");
  return std::regex_search(csv::folded_name(field), kField) ||
         std::regex_match(csv::folded_name(word), kWord);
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

RollScope::RollScope(FeedLink& link, const importer::RecordSet& records, std::vector<std::string> prefixes)
    : prefixes_(std::move(prefixes)) {
  KeyRights rights = ask_rights(link);
  own_ = std::move(rights.own);
  others_ = std::move(rights.others);
  for (std::size_t index = 0; index < records.size() && !others_.empty(); ++index)
    std::erase_if(others_, [&](const std::string& prefix) { return records.key(index).starts_with(prefix); });
}

bool RollScope::has(std::string_view key) const {
  return (prefixes_.empty() || has_any_prefix(key, prefixes_)) && may_claim(key) &&
         !has_any_prefix(key, others_);
}

bool RollScope::may_claim(std::string_view key) const { return has_any_prefix(key, own_); }

std::string RollScope::note_prefix(const importer::RecordSet& records) const {
  std::string prefix = prefixes_.empty() ? std::string(namespace_of(records)) : std::ranges::min(prefixes_);
  if (own_.empty() || has_any_prefix(prefix, own_)) return prefix.substr(0, kMaxKeyBytes);
  const auto used = std::ranges::find_if(
      own_, [&](const std::string& own) { return records.size() > 0 && records.key(0).starts_with(own); });
  return used == own_.end() ? own_.front() : *used;
}

std::uint64_t RollScope::hash() const {
  Bytes identity;
  Writer out(identity);
  for (const std::vector<std::string>* list : {&prefixes_, &own_, &others_}) {
    const std::set<std::string> prefixes(list->begin(), list->end());
    out.varint(prefixes.size());
    for (const std::string& prefix : prefixes) out.text(prefix);
  }
  return loads::key_hash(as_text(identity));
}

bool may_delete_every_key(FeedLink& link) { return has_any_prefix("", ask_rights(link).own); }

std::string_view namespace_of(std::string_view key) { return key.substr(0, key.find_first_of(":|") + 1); }

std::string_view namespace_of(const importer::RecordSet& records) {
  if (records.size() < 2) return {};
  const std::string_view start = namespace_of(records.key(0));
  return records.key(records.size() - 1).starts_with(start) ? start : std::string_view();
}

void keep_if(Differences& differences, const std::function<bool(const std::string&)>& is_foreign) {
  std::erase_if(differences.deletes, [&](const std::string& key) {
    const bool foreign = is_foreign(key);
    if (foreign) differences.kept.push_back(key);
    return foreign;
  });
}

std::set<std::string> unlike_records(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                                     const std::vector<std::string>& keys, Likeness likeness) {
  if (keys.empty()) return {};
  const std::map<FieldIndex, std::string> traits = traits_of(file);
  const auto is_unlike = [&](FieldIndex field, std::optional<std::string_view> live) {
    const auto trait = traits.find(field);
    if (trait == traits.end())
      return likeness == Likeness::kNoOtherFields && live && std::ranges::count(file.fields, field) == 0;
    if (!live) return likeness != Likeness::kSameWords;
    return !trait->second.empty() && *live != format_value(schema.fields[field], trait->second) &&
           (likeness != Likeness::kSameWords || !tells_stage(schema.fields[field].name, *live));
  };
  std::size_t asked = 0;
  std::size_t answered = 0;
  std::set<std::string> unlike;
  const auto next = [&]() -> std::optional<std::string> {
    if (asked == keys.size()) return std::nullopt;
    std::vector<std::string_view> words{"HMGET", keys[asked++]};
    for (const Field& field : schema.fields) words.emplace_back(field.name);
    return request_of(words);
  };
  const auto read = [&](ReplyReader& replies) {
    const Reply values = replies.next();
    for (std::size_t field = kKeyField + 1; field < schema.fields.size(); ++field) {
      if (is_unlike(static_cast<FieldIndex>(field), values[field].text())) unlike.insert(keys[answered]);
    }
    ++answered;
  };
  link.run({kRequestsInFlight, next, read});
  return unlike;
}

}  // namespace kestrel::loader
