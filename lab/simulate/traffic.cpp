#include "lab/simulate/traffic.h"

#include <set>

#include "base/record/limits.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::size_t kLongestRecordText = 1500;

std::uint64_t scramble(std::uint64_t number) {
  number = (number + 1) * 0x9E37'79B9'7F4A'7C15U;
  return (number ^ (number >> 29U)) * 0xBF58'476D'1CE4'E5B9U;
}

}  // namespace

Traffic::Traffic(Dice dice, std::size_t records, bool bulky, bool keeps_lengths)
    : dice_(dice),
      records_(records),
      key_space_(2 * records + 300),
      key_digits_(dice_.pick<std::size_t>({0, 6, 6})),
      key_noise_(dice_.pick<std::size_t>({0, 0, 4, 16, kMaxKeyBytes - 8})),
      longest_text_(dice_.count(2, std::clamp<std::size_t>(150'000 / (records + 1), 8, kLongestRecordText))),
      rewrite_share_(dice_.pick({0.0, 0.02, 0.02, 1.0})),
      churn_share_(dice_.maybe(0.001, 0.3)),
      keeps_lengths_(keeps_lengths),
      first_schema_{.fields = {{.name = "key"}}, .groups = {{kKeyField}}} {
  for (std::size_t left = dice_.count(1, 6); left > 0; --left) {
    Schema wider = extended(first_schema_);
    // Unlike a later version, the first may put a new field in any group.
    if (wider.groups.size() > 2 && dice_.chance(0.5)) {
      const std::vector<FieldIndex> added = wider.groups.back();
      wider.groups.pop_back();
      std::ranges::copy(added, back_inserter(wider.groups[1 + dice_.below(wider.groups.size() - 1)]));
    }
    first_schema_ = std::move(wider);
  }
  if (bulky) {
    longest_text_ = kLongestRecordText / 2;
    rewrite_share_ = 1;
    first_schema_.fields.back().type = FieldType::kBytes;
    first_schema_.fields.back().scale = 0;
    styles_[first_schema_.fields.back().name] = Style::kExtreme;
  }
  first_schema_.version = 1;
  record_bytes_ = 4 + key_noise_ / 2;
  for (const Field& field : std::span(first_schema_.fields).subspan(1)) {
    record_bytes_ += is_textual(field.type) ? 1 + longest_text_ / 2 : 4;
  }
}

Schema Traffic::extended(Schema schema) {
  using enum FieldType;
  ++schema.version;
  schema.groups.emplace_back();
  for (std::size_t left = 1 + dice_.below(2); left > 0; --left) {
    const bool room_for_text = (schema.fields.size() + 1) * longest_text_ < kMaxRecordBytes / 2;
    Field field{.name = fmt::format("field{}", styles_.size()),
                .type = room_for_text ? dice_.pick({kInt, kDecimal, kTimestamp, kText, kBytes}) : kInt};
    if (field.type == kDecimal) field.scale = 4;
    styles_[field.name] = any_style();
    schema.groups.back().push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back(std::move(field));
  }
  return schema;
}

Traffic::Style Traffic::any_style() {
  using enum Style;
  return dice_.pick({kConstant, kFewChoices, kWalk, kWalk, kNoise, kExtreme, kSparse});
}

void Traffic::drift() {
  for (auto& [name, style] : styles_) style = any_style();
}

std::string Traffic::key(std::size_t number) const {
  std::string name = fmt::format("K{:0{}}", number, key_digits_ + 1);
  std::uint64_t noise = scramble(number);
  for (std::size_t left = (noise >> 32U) % (key_noise_ + 1); left > 0; --left) {
    noise = scramble(noise);
    name += static_cast<char>('a' + (noise >> 32U) % 26);
  }
  return name;
}

std::size_t Traffic::any_number(Dice& dice) const {
  return dice.chance(0.5) ? dice.below(key_space_) : scramble(dice.count(1, key_space_)) % key_space_;
}

std::vector<Row> Traffic::first_rows() {
  std::set<std::string> keys;
  while (keys.size() < records_) keys.insert(key(dice_.below(key_space_)));
  std::vector<Row> rows;
  for (const std::string& name : keys) {
    Row& row = rows.emplace_back(Row{name});
    for (auto& [field, content] : whole_record(first_schema_, name).fields) row.push_back(std::move(content));
  }
  return rows;
}

void Traffic::add_updates(const Chronicle& chronicle, std::size_t count, Batch& batch) {
  const Schema& schema = chronicle.schema();
  for (; count > 0; --count) {
    Command command{.key = key(any_number(dice_))};
    Row row = chronicle.row(command.key, chronicle.head());
    const bool churns = dice_.chance(churn_share_);
    if (row.empty() && !churns) continue;
    if (!row.empty() && churns) {
      command.kind = Command::Kind::kDelete;
    } else if (row.empty() || dice_.chance(rewrite_share_)) {
      command = whole_record(schema, command.key);
    } else {
      row.resize(schema.fields.size());
      for (std::size_t left = dice_.count(1, 3); left > 0; --left) {
        const auto field = static_cast<FieldIndex>(dice_.count(1, schema.fields.size() - 1));
        command.fields.emplace_back(field, value(schema.fields[field], row[field]));
      }
    }
    batch.commands.push_back(command);
  }
}

void Traffic::add_run(const Schema& schema, std::size_t longest, Batch& batch) {
  const bool lists = dice_.chance(0.5);
  const std::size_t first = dice_.below(key_space_);
  for (std::size_t step = dice_.below(longest); step > 0; --step) {
    std::string name = key((first + step) % key_space_);
    batch.commands.push_back(lists ? whole_record(schema, name) : Command{Command::Kind::kDelete, name});
  }
}

void Traffic::add_series(const Chronicle& chronicle, Batch& batch) {
  constexpr std::size_t kMostExpiring = 8;
  constexpr std::size_t kMostExpired = 3000;
  if (expiring_.size() > dice_.below(kMostExpiring)) {
    std::swap(expiring_[dice_.below(expiring_.size())], expiring_.back());
    for (auto [number, end] = expiring_.back(); number < end; ++number) {
      batch.commands.push_back({Command::Kind::kDelete, key(number)});
      expired_.push_back(number);
      if (expired_.size() > kMostExpired) expired_.pop_front();
    }
    return expiring_.pop_back();
  }
  add_updates(chronicle, 30, batch);
  std::size_t number = dice_.below(key_space_);
  for (std::size_t parts = dice_.count(2, 5); parts > 0; --parts) {
    const std::size_t end = expiring_.emplace_back(number, number + dice_.count(60, 300)).second;
    for (; number < end; ++number) batch.commands.push_back(whole_record(chronicle.schema(), key(number)));
  }
}

Batch Traffic::hostile_batch(const Schema& schema) {
  Batch batch;
  const std::size_t kind = dice_.below(6);
  const std::string busy_key = key(any_number(dice_));
  std::vector<Command> patterns;
  for (std::size_t left = dice_.count(1, 100); left > 0; --left) patterns.push_back(whole_record(schema, ""));
  for (std::size_t left = dice_.count(50, 20'000); left > 0; --left) {
    const std::string name = key(dice_.below(key_space_));
    if (kind == 0) {  // Few values, which are cheap to code once and dear to code in every piece.
      Command command = patterns[dice_.below(patterns.size())];
      command.key = name;
      batch.commands.push_back(command);
    } else if (kind == 1) {  // Perhaps more than a report can hold.
      batch.commands.push_back(whole_record(schema, name));
    } else if (kind == 2) {  // Much to plan, and next to nothing to air.
      batch.commands.push_back(left % 2 == 0 ? Command{Command::Kind::kDelete, busy_key}
                                             : whole_record(schema, busy_key));
    } else if (kind == 3) {  // Much to log, and nothing to air.
      batch.commands.push_back({Command::Kind::kRead, name});
    } else if (kind == 4) {  // Most of the feed is delisted.
      batch.commands.push_back({Command::Kind::kDelete, name});
    } else {  // Every page that it touches changes a little.
      const auto field = static_cast<FieldIndex>(schema.fields.size() - 1);
      batch.commands.push_back({.key = name, .fields = {{field, value(schema.fields[field], {})}}});
    }
  }
  if (dice_.chance(0.1)) batch.commands.push_back({.key = std::string(kMaxKeyBytes + 1, 'K')});
  return batch;
}

Command Traffic::whole_record(const Schema& schema, std::string key) {
  Command command{.key = std::move(key)};
  for (std::size_t field = 1; field < schema.fields.size(); ++field) {
    command.fields.emplace_back(field, value(schema.fields[field], {}));
  }
  return command;
}

Value Traffic::value(const Field& field, const Value& before) {
  const Style style = styles_.at(field.name);
  if (dice_.chance(style == Style::kSparse ? 0.8 : 0.01)) return {};
  if (!is_textual(field.type)) return number(style, before);
  std::string content = text(field, style);
  const auto* old = std::get_if<std::string>(&before);
  if (keeps_lengths_ && style != Style::kFewChoices && old != nullptr && dice_.chance(0.95))
    content.resize(old->size(), 'a');
  return content;
}

std::int64_t Traffic::number(Style style, const Value& before) {
  const auto* previous = std::get_if<std::int64_t>(&before);
  switch (style) {
    case Style::kConstant:
      return 100;
    case Style::kFewChoices:
      return dice_.between(0, 5) * std::int64_t{1000};
    case Style::kWalk: {
      const std::int64_t start = previous != nullptr ? *previous : dice_.between(0, 9999) * 25;
      return start + dice_.between(-3, 3) * std::int64_t{25};
    }
    case Style::kExtreme:
      return dice_.pick<std::int64_t>({INT64_MIN, INT64_MAX, INT64_MIN + 1, 0, -1});
    default:
      return static_cast<std::int64_t>(dice_.bits()) >> dice_.below(64);
  }
}

std::string Traffic::text(const Field& field, Style style) {
  if (style == Style::kConstant) return "same";
  if (style == Style::kFewChoices) return dice_.pick({"USD", "EUR", "€", "a longer choice"});
  std::string content(style == Style::kExtreme ? longest_text_ : 1 + dice_.below(longest_text_), ' ');
  for (char& letter : content) {
    letter = static_cast<char>(field.type == FieldType::kBytes ? dice_.below(256) : 'a' + dice_.below(26));
  }
  return content;
}

}  // namespace kestrel::lab::simulate
