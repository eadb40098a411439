#include "server/loads/origin_draft.h"

#include "base/record/valued_fields.h"

namespace kestrel::loads {
namespace {

std::uint64_t bits_of(const CommandView& command) {
  if (command.written != kWholeRecord) return command.written;
  // The mask of a command that only clears fields does not name them.
  std::uint64_t bits = 0;
  command.for_each_field([&](FieldIndex field, ValueView /*value*/) { bits |= KeyOrigins::bit_of(field); });
  return bits;
}

std::uint32_t print_in(const Schema& schema, const Row& row, FieldIndex field) {
  if (row.empty()) return 0;
  return print_of(schema.fields[field], field < row.size() ? row[field] : Value());
}

std::uint32_t print_of_view(const Field& field, ValueView view) {
  Value value;
  view.copy_to(value);
  return print_of(field, value);
}

}  // namespace

std::span<const std::uint64_t> OriginDraft::words_of(std::uint64_t hash) const {
  const auto found = changes_.find(hash);
  return found == changes_.end() ? streams_.keys.words_of(hash) : found->second;
}

KeyOrigins OriginDraft::of(std::string_view key) const {
  return {words_of(key_hash(key)), schema_.fields.size()};
}

bool OriginDraft::has_room(std::string_view key, bool may_be_new) const {
  if (streams_.keys.is_full()) return false;
  return (may_be_new && size() < kMostForLoads) || (size() > 0 && !words_of(key_hash(key)).empty());
}

bool OriginDraft::is_printed(FieldIndex field) {
  if (!printed_) {
    printed_.emplace();
    for (const FieldIndex valued : ValuedFields(schema_).all()) printed_->set(valued);
  }
  return (*printed_)[field];
}

void OriginDraft::store(std::string_view key, const KeyOrigins& origins) {
  const std::uint64_t hash = key_hash(key);
  const std::span<const std::uint64_t> known = words_of(hash);
  std::vector<std::uint64_t> words = origins.words();
  if (std::ranges::equal(words, known) || (known.empty() && words == std::vector<std::uint64_t>{0})) return;
  new_keys_ += known.empty() ? 1 : 0;
  changes_[hash] = std::move(words);
}

void OriginDraft::note_write(const CommandView& command) {
  if (streams_.keys.is_full()) return;
  const std::span<const std::uint64_t> words = words_of(key_hash(command.key));
  const bool has_exact_bits = schema_.fields.size() <= KeyOrigins::kBits;
  if (has_exact_bits && (bits_of(command) & ~(words.empty() ? 0 : words.front())) == 0) return;
  KeyOrigins origins(words, schema_.fields.size());
  std::optional<Row> before;
  command.for_each_field([&](FieldIndex field, ValueView /*value*/) {
    Origin origin = origins.of(field);
    if (origin.kind == Origin::Kind::kWritten) return;
    // A record that this version fills is forgotten, so the prints would be lost work.
    if (origin.kind == Origin::Kind::kFile && size() <= WrittenKeys::kMost && is_printed(field)) {
      if (!before) before = row_of_(command.key);
      origin.filed = print_in(schema_, *before, field);
    }
    origins.set(field, {Origin::Kind::kWritten, origin.filed});
  });
  store(command.key, origins);
}

void OriginDraft::note_correction(const CommandView& command) {
  if (!has_room(command.key, true)) return;
  const bool notes_unvalued = has_room(command.key, size() < kMostForUnvalued);
  KeyOrigins origins = of(command.key);
  std::optional<Row> before;
  command.for_each_field([&](FieldIndex field, ValueView value) {
    if (origins.of(field).kind != Origin::Kind::kFile || !(notes_unvalued || is_printed(field))) return;
    if (!before) before = row_of_(command.key);
    const std::uint32_t filed = print_in(schema_, *before, field);
    if (filed != 0 && filed != print_of_view(schema_.fields[field], value))
      origins.set(field, {Origin::Kind::kCorrected, filed});
  });
  store(command.key, origins);
}

void OriginDraft::note_listing(const CommandView& sent, const CommandView& taken) {
  if (!has_room(sent.key, streams_.predate_record)) return;
  KeyOrigins origins = of(sent.key);
  FieldSet is_taken;
  taken.for_each_field([&](FieldIndex field, ValueView /*value*/) {
    is_taken.set(field);
    origins.set(field, {});
    if (streams_.predate_record) origins.settle(field);
  });
  sent.for_each_field([&](FieldIndex field, ValueView value) {
    const Origin origin = origins.of(field);
    if (is_taken[field] || origin.kind != Origin::Kind::kWritten || !is_printed(field)) return;
    if (const std::uint32_t filed = print_of_view(schema_.fields[field], value); filed != origin.filed)
      origins.set(field, {Origin::Kind::kPassed, filed});
  });
  store(sent.key, origins);
}

}  // namespace kestrel::loads
