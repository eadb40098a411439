#include "server/loads/origins.h"

#include <algorithm>

namespace kestrel::loads {
namespace {

constexpr std::size_t kMasks = 2;  ///< The words that come before the notes.
constexpr unsigned kKindShift = 8;
constexpr unsigned kPrintShift = 11;
static_assert(kMaxFields <= 1U << kKindShift);

}  // namespace

std::uint32_t print_of(const Field& field, const Value& value) {
  std::string text = format_value(field, value);
  if (field.type == FieldType::kDecimal && text.find('.') != std::string::npos) {
    text.erase(text.find_last_not_of('0') + 1);
    if (text.ends_with('.')) text.pop_back();
  }
  return std::max<std::uint32_t>(static_cast<std::uint32_t>(key_hash(text)), 1);
}

KeyOrigins::KeyOrigins(std::span<const std::uint64_t> words, std::size_t fields)
    : fields_(fields), written_(words.empty() ? 0 : words[0]), settled_(words.size() > 1 ? words[1] : 0) {
  for (const std::uint64_t note : words.subspan(std::min(kMasks, words.size()))) {
    notes_[static_cast<FieldIndex>(note % (1U << kKindShift))] = {
        static_cast<Origin::Kind>(note % (1U << kPrintShift) >> kKindShift),
        static_cast<std::uint32_t>(note >> kPrintShift)};
  }
}

bool KeyOrigins::has_note_on_bit(FieldIndex field) const {
  return std::ranges::any_of(notes_, [&](const auto& note) { return bit_of(note.first) == bit_of(field); });
}

Origin KeyOrigins::of(FieldIndex field) const {
  if (const auto note = notes_.find(field); note != notes_.end()) return note->second;
  if ((written_ & bit_of(field)) == 0) return {};
  if (!shares_bit(field)) return {Origin::Kind::kWritten};
  return {has_note_on_bit(field) ? Origin::Kind::kFile : Origin::Kind::kShared};
}

void KeyOrigins::set(FieldIndex field, Origin origin) {
  if (of(field).kind == Origin::Kind::kShared && !notes_.contains(field)) {
    for (std::size_t other = field % kBits; other < fields_; other += kBits)
      notes_[static_cast<FieldIndex>(other)] = {Origin::Kind::kShared};
  }
  notes_[field] = origin;
  if (origin.kind == Origin::Kind::kFile || (origin == Origin{Origin::Kind::kWritten} && !shares_bit(field)))
    notes_.erase(field);
  const bool has_bit = shares_bit(field) ? has_note_on_bit(field) : origin.kind == Origin::Kind::kWritten;
  written_ = (written_ & ~bit_of(field)) | (has_bit ? bit_of(field) : 0);
}

std::vector<std::uint64_t> KeyOrigins::words() const {
  if (settled_ == 0 && notes_.empty()) return {written_};
  std::vector<std::uint64_t> words{written_, settled_};
  for (const auto& [field, origin] : notes_) {
    words.push_back(std::uint64_t{origin.filed} << kPrintShift |
                    static_cast<std::uint64_t>(origin.kind) << kKindShift | field);
  }
  return words;
}

std::span<const std::uint64_t> WrittenKeys::words_of(std::uint64_t hash) const {
  static constexpr std::uint64_t kEveryField = UINT64_MAX;
  return is_full() ? std::span(&kEveryField, 1) : keys_.listers_of(hash);
}

void WrittenKeys::assign(std::uint64_t hash, std::vector<std::uint64_t> words) {
  if (is_full()) return;
  count_ += words_of(hash).empty() ? 1 : 0;
  keys_.apply({std::move(words), {hash}});
  if (is_full()) keys_ = {};
}

void WrittenKeys::apply(const OriginChanges& changes) {
  for (const auto& [hash, words] : changes) assign(hash, words);
}

void WrittenKeys::add(const KeyWrites& writes) {
  for (const auto& [hash, fields] : writes) {
    const std::span<const std::uint64_t> known = words_of(hash);
    assign(hash, {fields | (known.empty() ? 0 : known.front())});
  }
}

void WrittenKeys::write(Writer& out) const {
  out.varint(count_);
  for (std::size_t piece = 0; keys_.started() && piece < KeyLedger::kPieces; ++piece)
    keys_.write_piece(piece, out);
}

WrittenKeys WrittenKeys::read(Reader& in) {
  WrittenKeys keys;
  keys.count_ = in.bounded(kMost + 1);
  for (std::size_t piece = 0; keys.count_ > 0 && !keys.is_full() && piece < KeyLedger::kPieces; ++piece)
    keys.keys_.read_piece(in);
  return keys;
}

void write_origin_changes(Writer& out, const OriginChanges& changes) {
  out.varint(changes.size());
  for (const auto& [hash, words] : changes) {
    out.fixed(hash);
    out.varint(words.size());
    for (const std::uint64_t word : words) out.varint(word);
  }
}

OriginChanges read_origin_changes(Reader& in) {
  OriginChanges changes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    std::vector<std::uint64_t>& words = changes[in.fixed<std::uint64_t>()];
    words.resize(in.bounded(kMasks + kMaxFields));
    if (words.empty()) throw FormatError("a key's origins have no word");
    for (std::uint64_t& word : words) word = in.varint();
  }
  return changes;
}

KeyWrites read_key_writes(Reader& in) {
  KeyWrites writes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto hash = in.fixed<std::uint64_t>();
    writes[hash] = in.varint();
  }
  return writes;
}

}  // namespace kestrel::loads
