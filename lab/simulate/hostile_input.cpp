#include "lab/simulate/hostile_input.h"

#include "server/sequencer/sequencer.h"

namespace kestrel::lab::simulate {
namespace {

constexpr FieldIndex kPrice = 1;
constexpr FieldIndex kNote = 2;
/// Numbers between those of the first records are left for keys that are listed later.
constexpr std::size_t kKeySpacing = 1000;
/// These keep a run quick.
constexpr std::size_t kFastestRate = 4'000'000;
constexpr std::size_t kMostBytesAtOnce = 3'000'000;
constexpr std::size_t kMostCellsAtOnce = 100'000;
constexpr std::size_t kShortValueBytes = 8;

}  // namespace

HostileInput::HostileInput(Dice dice) : dice_(dice) {
  air_.rate_bits_per_second = dice_.chance(0.3) ? 64'000 : dice_.count(64'000, kFastestRate);
  air_.max_packet_bytes = dice_.pick<std::size_t>({kMinPacketBytes, 1500, 1500, kMaxPacketBytes});
  air_.fit_packets_to_rate();
  key_prefix_ = std::string(dice_.count(1, kMaxKeyBytes - 10), 'K');
  records_ = dice_.count(1, 3000);
  // A split moves two records at the least, and they must fit one report.
  most_note_bytes_ = std::min(link_bytes(300ms), kMaxRecordBytes - kMaxFields * kShortValueBytes);
  first_schema_ = {.fields = {{"key"}, {"price", FieldType::kInt}, {"note", FieldType::kBytes}},
                   .groups = {{kKeyField}, {kPrice}, {kNote}}};
  if (dice_.chance(0.7))
    add_fields(first_schema_, dice_.chance(0.3) ? kMaxFields : dice_.count(1, kMaxFields));
  if (dice_.chance(0.3)) first_schema_.valuation = noise(dice_.count(1, kMaxValuationBytes));
  if (dice_.chance(0.3)) first_schema_.import = noise(dice_.count(1, kMaxFrameBytes / 4));
}

HostileInput& HostileInput::widened() {
  add_fields(first_schema_, kMaxFields);
  return *this;
}

std::size_t HostileInput::link_bytes(Duration span) const {
  return static_cast<std::size_t>(static_cast<double>(air_.rate_bits_per_second) / 8 * seconds(span));
}

std::string HostileInput::key(std::size_t number) const {
  return fmt::format("{}{:09}", key_prefix_, number);
}

std::string HostileInput::noise(std::size_t bytes) {
  std::string text(bytes, ' ');
  for (char& character : text) character = static_cast<char>('0' + dice_.below(64));
  return text;
}

Value HostileInput::value_for(const Field& field, std::size_t bytes) {
  return is_textual(field.type) ? Value(noise(bytes)) : Value(static_cast<std::int64_t>(dice_.bits()));
}

void HostileInput::add_fields(Schema& schema, std::size_t count) {
  const std::size_t first_group = schema.groups.size();
  const std::size_t name_bytes = dice_.pick<std::size_t>({0, 20, kMaxFieldNameBytes - 4});
  const double own_group = dice_.pick({0.0, 0.1, 1.0});
  for (; count > 0 && schema.fields.size() < kMaxFields; --count) {
    const bool opens_group = schema.groups.size() == first_group || dice_.chance(own_group);
    if (opens_group && schema.groups.size() < kMaxGroups) schema.groups.emplace_back();
    if (schema.groups.size() == first_group) return;
    schema.groups.back().push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back({fmt::format("{}_{}", schema.fields.size(), noise(name_bytes)),
                             dice_.pick({FieldType::kInt, FieldType::kInt, FieldType::kText})});
  }
}

Schema HostileInput::grown(Schema schema) {
  ++schema.version;
  add_fields(schema, dice_.count(1, kMaxFields));
  return schema;
}

std::vector<Row> HostileInput::records() {
  const std::size_t note_bytes = std::min(dice_.count(1, most_note_bytes_), kMostBytesAtOnce / 4 / records_);
  std::vector<Row> rows;
  for (std::size_t number = 0; number < records_; ++number)
    rows.push_back({key(number * kKeySpacing), static_cast<std::int64_t>(number), noise(note_bytes)});
  return rows;
}

std::vector<settings::PublisherConfig> HostileInput::publishers() {
  std::vector<settings::PublisherConfig> all(dice_.chance(0.6) ? dice_.count(1, 500) : 0);
  const std::size_t name_bytes = dice_.count(1, 50);
  const Duration deadline = dice_.span(100ms, 20s);
  for (std::size_t number = 0; number < all.size(); ++number) {
    all[number] = {.name = fmt::format("{:p>{}}", number, name_bytes),
                   .credential = noise(32),
                   .rights = {.key_prefixes = {noise(dice_.count(1, kMaxKeyBytes))}},
                   .silence_deadline = deadline};
  }
  return all;
}

Batch HostileInput::large_batch(const Schema& schema) {
  enum class Kind : std::uint8_t { kNoise, kRepeatedText, kEveryField, kDelisting, kReads };
  const Kind kind =
      dice_.pick({Kind::kNoise, Kind::kRepeatedText, Kind::kEveryField, Kind::kDelisting, Kind::kReads});
  const std::size_t note_bytes = dice_.chance(0.5) ? most_note_bytes_ : dice_.count(1, most_note_bytes_);
  // Noise comes near the largest report. The texts that are repeated would fit one, if each aired once.
  const std::size_t aimed_bytes = std::min(link_bytes(dice_.span(500ms, 3s)), kMostBytesAtOnce / 2);
  std::vector<std::string> texts(
      kind == Kind::kRepeatedText ? std::min<std::size_t>(aimed_bytes / note_bytes + 1, 30) : 0);
  for (std::string& text : texts) text = noise(note_bytes);
  std::size_t count = dice_.count(1, 10'000);
  if (kind == Kind::kNoise) count = aimed_bytes / (note_bytes + 4) + 1;
  if (kind == Kind::kRepeatedText) count = kMostBytesAtOnce / note_bytes;
  count = std::min(count, kMostCellsAtOnce / std::max<std::size_t>(schema.fields.size(), 20));

  Batch batch;
  const std::size_t step = dice_.pick<std::size_t>({1, kKeySpacing / 2, kKeySpacing});
  for (std::size_t number = dice_.below(records_) * kKeySpacing; batch.commands.size() < count;
       number += step) {
    Command command{.key = key(number)};
    switch (kind) {
      case Kind::kNoise:
        command.fields = {{kNote, noise(note_bytes)}};
        break;
      case Kind::kRepeatedText:
        command.fields = {{kNote, texts[dice_.below(texts.size())]}};
        break;
      case Kind::kEveryField:
        for (std::size_t field = kPrice; field < schema.fields.size(); ++field)
          command.fields.push_back(
              {static_cast<FieldIndex>(field), value_for(schema.fields[field], kShortValueBytes)});
        break;
      case Kind::kDelisting:
        command.kind = Command::Kind::kDelete;
        break;
      case Kind::kReads:
        command.kind = Command::Kind::kRead;
    }
    batch.commands.push_back(command);
  }
  return batch;
}

Batch HostileInput::laborious_batch(const Schema& schema) {
  using enum Command::Kind;
  const Command::Kind kind = dice_.pick({kSet, kSet, kDelete, kRead});
  const std::size_t values = dice_.chance(0.1) ? sequencer::kMostEffortInBatch * 11 / 10
                                               : dice_.count(1, 2 * sequencer::kMostEffortInVersion);
  const std::size_t count = std::min<std::size_t>(values / schema.fields.size() + 1, 20'000);
  const std::size_t step = dice_.pick<std::size_t>({1, kKeySpacing / 2, kKeySpacing});
  Batch batch;
  for (std::size_t number = dice_.below(records_) * kKeySpacing; batch.commands.size() < count;
       number += step) {
    Command command{kind, key(number)};
    if (kind == kSet) command.fields = {{kPrice, std::int64_t{1}}};
    batch.commands.push_back(command);
  }
  return batch;
}

Batch HostileInput::tick() {
  return {.commands = {{.key = key(dice_.below(records_) * kKeySpacing),
                        .fields = {{kPrice, static_cast<std::int64_t>(dice_.below(10'000))}}}}};
}

Batch HostileInput::new_key() {
  // Not in rising order, for which a page splits without moving anything.
  const std::size_t number = records_ / 8 * kKeySpacing + ++new_keys_ * 37 % kKeySpacing;
  return {.commands = {{.key = key(number) + "n", .fields = {{kPrice, std::int64_t{1}}}}}};
}

}  // namespace kestrel::lab::simulate
