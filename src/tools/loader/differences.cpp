#include "tools/loader/differences.h"

#include <algorithm>

#include "server/resp/resp_limits.h"
#include "server/resp/resp_writer.h"
#include "tools/loader/magnitudes.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kKeysInRequest = 256;
constexpr std::size_t kRequestsInFlight = 16;
constexpr std::size_t kMostRequestBytes = 64 * std::size_t{1024};
constexpr std::uint32_t kAirBytesForAnId = 2;
/// However small its change, a record costs the servers the same work.
constexpr std::uint32_t kLeastAirBytes = 16;

/// What a plain difference takes. The air's coding does better on all but noise, so pacing errs on the slow
/// side.
std::uint32_t air_bytes_for(const Value& before, const Value& after) {
  if (const auto* text = std::get_if<std::string>(&after))
    return 1 + static_cast<std::uint32_t>(text->size());
  if (!has_value(after)) return 1;
  const auto number = [](const Value& value) { return has_value(value) ? std::get<std::int64_t>(value) : 0; };
  const std::uint64_t code = zigzag(wrapping_subtract(number(after), number(before)));
  return 1 + static_cast<std::uint32_t>(std::bit_width(code)) / 7;
}

class Comparison {
 public:
  Comparison(const Schema& schema, const importer::ImportedFile& file) : schema_(schema), file_(file) {
    resp::RespWriter out(field_names_);
    out.bulk(schema.fields[kKeyField].name);
    for (const FieldIndex field : file.fields) out.bulk(schema.fields[field].name);
    keys_in_request_ =
        std::clamp<std::size_t>(kMostRequestBytes / (field_names_.size() + kMaxKeyBytes), 1, kKeysInRequest);
  }

  std::optional<std::string> next_request() {
    if (asked_ == file_.records.size()) return std::nullopt;
    std::string text;
    resp::RespWriter out(text);
    for (const std::size_t end = end_of_request(asked_); asked_ < end; ++asked_) {
      out.array(3 + file_.fields.size());
      out.bulk("HMGET");
      out.bulk(file_.records.key(asked_));
      out.raw(field_names_);
    }
    return text;
  }

  void read_replies(ReplyReader& replies) {
    while (!writes_.empty() && writes_.back().index >= compared_)
      writes_.pop_back();  // From a try cut short.
    const std::size_t end = end_of_request(compared_);
    for (std::size_t index = compared_; index < end; ++index) compare(index, replies.next());
    compared_ = end;
  }

  std::vector<RecordToWrite> take_writes() {
    if (!file_.is_trusted) magnitudes_.check();
    return std::move(writes_);
  }

 private:
  [[nodiscard]] std::size_t end_of_request(std::size_t start) const {
    return std::min(start + keys_in_request_, file_.records.size());
  }

  void compare(std::size_t index, const Reply& values) {
    const Row row = file_.records.row(index);
    RecordToWrite write{.index = index, .is_new = !values[0].text()};
    if (write.is_new) write.air_bytes = air_bytes_for({}, row[kKeyField]);
    for (std::size_t at = 0; at < file_.fields.size(); ++at) {
      const FieldIndex field = file_.fields[at];
      const Value live = parse_value(schema_.fields[field], values[1 + at].text().value_or(""));
      magnitudes_.add(index, field, live, row[field]);
      if (live != row[field]) write.air_bytes += air_bytes_for(live, row[field]);
    }
    if (write.air_bytes == 0) return;
    write.air_bytes = std::max(write.air_bytes + kAirBytesForAnId, kLeastAirBytes);
    writes_.push_back(write);
  }

  const Schema& schema_;
  const importer::ImportedFile& file_;
  Magnitudes magnitudes_{schema_, file_};
  std::string field_names_;
  std::size_t keys_in_request_ = 1;
  std::size_t asked_ = 0;
  std::size_t compared_ = 0;
  std::vector<RecordToWrite> writes_;
};

std::string pattern_for(std::string_view prefix) {
  std::string pattern;
  for (const char character : prefix) {
    if (std::string_view("*?[\\").find(character) != std::string::npos) pattern += '\\';
    pattern += character;
  }
  return pattern + '*';
}

void scan_keys(FeedLink& link, std::string_view prefix, std::vector<std::string>& keys) {
  std::string cursor = "0";
  do {
    link.ask({"SCAN", cursor, "MATCH", pattern_for(prefix), "COUNT", std::to_string(resp::kMaxScanCount)},
             [&](ReplyReader& replies) {
               const Reply page = replies.next();
               for (std::size_t at = 0; at < page[1].size(); ++at)
                 keys.emplace_back(page[1][at].text().value_or(""));
               cursor = page[0].text().value_or("0");
             });
  } while (cursor != "0");
}

}  // namespace

std::vector<RecordToWrite> find_writes(FeedLink& link, const Schema& schema,
                                       const importer::ImportedFile& file) {
  Comparison comparison(schema, file);
  link.run({.window = kRequestsInFlight,
            .next = [&] { return comparison.next_request(); },
            .read = [&](ReplyReader& replies) { comparison.read_replies(replies); }});
  return comparison.take_writes();
}

std::vector<std::string> live_keys(FeedLink& link, std::vector<std::string> prefixes) {
  if (prefixes.empty()) prefixes.emplace_back();
  std::vector<std::string> live;
  for (const std::string& prefix : prefixes) scan_keys(link, prefix, live);
  if (!std::ranges::is_sorted(live)) std::ranges::sort(live);
  live.erase(std::unique(live.begin(), live.end()), live.end());
  return live;
}

void find_deletes(FeedLink& link, const importer::RecordSet& records,
                  const std::vector<std::string>& prefixes, Differences& found) {
  std::vector<std::string> live = live_keys(link, prefixes);
  std::size_t index = 0;
  for (std::string& key : live) {
    while (index < records.size() && records.key(index) < key) ++index;
    if (index == records.size() || records.key(index) != key) found.deletes.push_back(std::move(key));
  }
}

}  // namespace kestrel::loader
