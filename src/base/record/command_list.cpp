#include "base/record/command_list.h"

#include <algorithm>

#include "base/record/limits.h"
#include "base/record/schema.h"

namespace kestrel {
inline namespace record {

namespace {

std::uint8_t* put_text(std::uint8_t* out, const std::string& text) {
  std::memcpy(out, text.data(), text.size());  // NOLINT(bugprone-not-null-terminated-result): it has a size
  return out + text.size();
}

/// Needs room for a whole word after a number's size.
std::uint8_t* put_packed_value(std::uint8_t* out, const Value& value) {
  if (const auto* number = std::get_if<std::int64_t>(&value)) {
    const std::uint64_t word = zigzag(*number);
    const auto size = static_cast<std::uint8_t>((std::bit_width(word | 1U) + 7) / 8);
    *out++ = size;
    std::memcpy(out, &word, sizeof word);
    return out + size;
  }
  const auto* text = std::get_if<std::string>(&value);
  return text == nullptr ? put_varint(out, 0) : put_text(put_varint(out, text->size() + kPackedText), *text);
}

}  // namespace

class CommandList::FieldTally {
 public:
  static constexpr std::size_t kWeightOfPart = 4;

  void add(FieldIndex field, ValueView value) {
    weight_ += kWeightOfPart + value.text().size();
    if (field == kKeyField) return;
    named_ |= FieldMask{1} << (field % 64U);
    gives_value_ = gives_value_ || value.has_value();
  }

  [[nodiscard]] std::size_t weight() const { return weight_; }
  [[nodiscard]] FieldMask written_by(Command::Kind kind) const {
    if (kind == Command::Kind::kRead) return 0;
    return kind != Command::Kind::kClear && kind != Command::Kind::kDelete && gives_value_ ? named_
                                                                                           : kWholeRecord;
  }

 private:
  FieldMask named_ = 0;
  bool gives_value_ = false;
  std::size_t weight_ = 0;
};

CommandView::operator Command() const {
  Command command{kind, std::string(key), {}, keeps_listing, may_list};
  for_each_field([&](FieldIndex field, ValueView value) {
    value.copy_to(command.fields.emplace_back(field, Value()).second);
  });
  return command;
}

CommandList::CommandList(std::initializer_list<Command> commands) {
  for (const Command& command : commands) push_back(command);
}

CommandList::CommandList(const std::vector<Command>& commands) {
  for (const Command& command : commands) push_back(command);
}

void CommandList::add_heading(unsigned code, std::size_t key_at, std::size_t key_size,
                              const FieldTally& fields) {
  const auto kind = static_cast<Command::Kind>(code % kKeepsListing);
  headings_.push_back({fields.written_by(kind), quick_hash(as_text(bytes_).substr(key_at, key_size)),
                       static_cast<std::uint32_t>(key_at), static_cast<std::uint32_t>(key_size), code});
  reads_ += kind == Command::Kind::kRead ? 1 : 0;
  appends_ += kind == Command::Kind::kAppend ? 1 : 0;
  weight_ += FieldTally::kWeightOfPart + key_size + fields.weight();
}

void CommandList::push_back(const Command& command) {
  const unsigned code = static_cast<unsigned>(command.kind) + (command.keeps_listing ? kKeepsListing : 0) +
                        (command.may_list ? 0 : kMayNotList);
  FieldTally fields;
  for (const auto& [field, value] : command.fields) fields.add(field, ValueView::of(value));
  // No field takes more than four times its weight.
  constexpr std::size_t kMostHeadingBytes = 16;
  const std::size_t begin = bytes_.size();
  bytes_.resize(begin + kMostHeadingBytes + command.key.size() + fields.weight() +
                3 * FieldTally::kWeightOfPart * command.fields.size());
  std::uint8_t* out = put_varint(put_varint(&bytes_[begin], code), command.key.size());
  const auto key_at = static_cast<std::size_t>(out - bytes_.data());
  out = put_varint(put_text(out, command.key), command.fields.size());
  for (const auto& [field, value] : command.fields) out = put_packed_value(put_varint(out, field), value);
  bytes_.resize(static_cast<std::size_t>(out - bytes_.data()));
  add_heading(code, key_at, command.key.size(), fields);
}

CommandList CommandList::read(Reader& in) {
  const ByteView bytes = in.raw(in.bounded(UINT32_MAX));
  CommandList list;
  list.bytes_.assign(bytes.begin(), bytes.end());
  for (Reader rest(bytes); !rest.done();) {
    const auto code = rest.bounded<unsigned>(2 * kMayNotList - 1);
    if (code % kKeepsListing > static_cast<unsigned>(Command::Kind::kAppend))
      throw FormatError("a command is of an unknown kind");
    const ByteView key = rest.raw(rest.bounded(UINT16_MAX));
    FieldTally fields;
    for (std::uint64_t left = rest.varint(); left > 0; --left) {
      const auto field = rest.bounded<FieldIndex>(kMaxFields - 1);
      fields.add(field, read_packed_value(rest));
    }
    list.add_heading(code, static_cast<std::size_t>(key.data() - bytes.data()), key.size(), fields);
  }
  return list;
}

}  // namespace record
}  // namespace kestrel
