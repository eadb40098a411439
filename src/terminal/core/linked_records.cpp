#include "terminal/core/linked_records.h"

namespace kestrel::core {
namespace {

/// Nobody has asked for them, so one snapshot's records take at most this part of the cache.
constexpr std::size_t kLinkedDivisor = 16;
constexpr Duration kLinksRetryInterval = std::chrono::seconds(1);

std::size_t most_linked(const HeardChannels& channels) {
  return channels.feed().settings().cache_bytes / kLinkedDivisor / TrackedKeys::kRecordBytes;
}

}  // namespace

std::optional<RecordTable> LinkedRecords::look_up(Query query) {
  SpanningRead read(std::move(query), channels_);
  const std::unique_ptr<SpanningRead, void (*)(SpanningRead*)> closer(
      &read, [](SpanningRead* open) { open->close(); });
  while (read.work()) continue;
  CoreAnswer answer;
  if (!read.refusal().empty() || !read.in_hand() || !read.write(0, answer)) return std::nullopt;
  return std::move(answer.table);
}

std::optional<std::vector<std::string>> LinkedRecords::links_of(const SpanningRead& read) {
  const FieldChoice& choice = read.choice().value();
  std::vector<std::string> names;
  for (const FieldIndex field : choice.schema->groups[kFirstGroup]) {
    if (choice.schema->fields[field].type == FieldType::kText &&
        std::ranges::count(choice.fields, field) != 0)
      names.push_back(choice.schema->fields[field].name);
  }
  std::vector<std::string> links;
  std::vector<std::string> keys = names.empty() ? links : read.keys();
  if (keys.empty() || keys.size() * names.size() > most_linked(channels_)) return links;
  const std::vector<std::string>& allowed = read.query().channels;
  const auto cells = look_up({.keys = std::move(keys), .fields = names, .channels = allowed});
  if (!cells) return std::nullopt;
  std::set<std::string> texts;
  for (std::size_t cell = 0; cell < cells->rows() * names.size(); ++cell) {
    const std::string_view text = cells->text(cell / names.size(), cell % names.size());
    if (!text.empty() && text.size() <= kMaxKeyBytes) texts.emplace(text);
  }
  const auto named = look_up(
      {.keys = {texts.begin(), texts.end()}, .fields = std::vector<std::string>(), .channels = allowed});
  if (!named) return std::nullopt;
  for (std::size_t row = 0; row < named->rows(); ++row) {
    if (named->present(row)) links.emplace_back(named->key(row));
  }
  return links;
}

bool LinkedRecords::gather(const SpanningRead& read, Instant now) {
  Gathering& gathering = by_pin_[read.query().pin.value()];
  if (now < std::max(gathering.next_try, rests_until_) || !read.choice()) return false;
  std::optional<std::vector<std::string>> links = links_of(read);
  gathering.next_try = links ? Instant::max() : now + kLinksRetryInterval;
  if (!links || links->empty()) return false;
  SpanningRead& linked = gathering.read.emplace(
      Query{.keys = std::move(*links), .fields = read.query().fields, .channels = read.query().channels},
      channels_);
  while (linked.work()) continue;
  return linked.refusal().empty() && !linked.in_hand();
}

void LinkedRecords::aborted(PinId pin, Instant retries_end) {
  if (const auto found = by_pin_.find(pin); found != by_pin_.end() && found->second.read)
    rests_until_ = retries_end;
}

void LinkedRecords::release(PinId pin) {
  auto node = by_pin_.extract(pin);
  if (!node) return;
  if (std::optional<SpanningRead>& read = node.mapped().read) read->close();
}

}  // namespace kestrel::core
