#include "server/etcd_log/log_layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>

namespace kestrel::etcd_log {

namespace {

const std::string& find_value(const KeyValues& pairs, std::string_view key) {
  const auto found = pairs.find(key);
  if (found == pairs.end()) throw FormatError(fmt::format("the log lacks its key {}", key));
  return found->second;
}

std::uint64_t find_number(const KeyValues& pairs, std::string_view key) {
  const std::string& text = find_value(pairs, key);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw FormatError(fmt::format("the log's key {} does not hold a number", key));
  }
  return number;
}

EntryLabel read_label(Reader& in) {
  return {.epoch = in.bounded<Epoch>(), .digest = in.fixed<std::uint64_t>(), .pieces = in.bounded()};
}

}  // namespace

std::string spell_number(std::uint64_t number) { return fmt::format("{:020}", number); }
std::string entry_key(Version version) { return "news/entry/" + spell_number(version); }
std::string pieces_key(Version version) { return "piece/" + spell_number(version); }

LogState read_state(const KeyValues& pairs) {
  if (const std::uint64_t format = find_number(pairs, kFormatKey); format != kLogFormat) {
    throw FormatError(fmt::format("the log has format {}, and this release reads {}", format, kLogFormat));
  }
  return {.head = {.epoch = static_cast<Epoch>(find_number(pairs, kEpochKey)),
                   .holder = find_value(pairs, kHolderKey),
                   .version = find_number(pairs, kHeadKey),
                   .lineage = find_number(pairs, kLineageKey)},
          .generation = find_number(pairs, kGenerationKey),
          .trimmed = find_number(pairs, kTrimmedKey),
          .claim = find_number(pairs, kClaimKey)};
}

KeyValues new_log(Lineage lineage, Version version) {
  KeyValues pairs;
  pairs.emplace(kFormatKey, spell_number(kLogFormat));
  pairs.emplace(kLineageKey, spell_number(lineage));
  pairs.emplace(kEpochKey, spell_number(0));
  pairs.emplace(kHolderKey, "");
  pairs.emplace(kClaimKey, spell_number(0));
  pairs.emplace(kHeadKey, spell_number(version));
  pairs.emplace(kTrimmedKey, spell_number(version));
  return pairs;
}

EntryLabel EntryLabel::describe(Epoch epoch, ByteView entry) {
  return {epoch, XXH3_64bits(entry.data(), entry.size()),
          entry.empty() ? 0 : (entry.size() - 1) / kPieceBytes};
}

EntryLabel EntryLabel::read(std::string_view value) {
  Reader in(as_bytes(value));
  return read_label(in);
}

std::string EntryLabel::value(ByteView entry) const {
  Bytes label;
  Writer out(label);
  out.varint(epoch);
  out.fixed(digest);
  out.varint(pieces);
  return std::string(as_text(label)).append(as_text(entry.subspan(pieces * kPieceBytes)));
}

std::string EntryLabel::piece_key(Version version, std::size_t piece) const {
  return fmt::format("{}/{}/{:016x}/{:06}", pieces_key(version), epoch, digest, piece);
}

std::optional<Bytes> join_entry(Version version, std::string_view value, const KeyValues& pieces) {
  Reader in(as_bytes(value));
  const EntryLabel label = read_label(in);
  Bytes entry;
  Writer out(entry);
  for (std::size_t piece = 0; piece < label.pieces; ++piece) {
    const auto found = pieces.find(label.piece_key(version, piece));
    if (found == pieces.end()) return std::nullopt;
    out.raw(as_bytes(found->second));
  }
  out.raw(in.rest());
  if (EntryLabel::describe(label.epoch, entry) != label) {
    throw FormatError(fmt::format("entry {} of the log fails its checksum", version));
  }
  return entry;
}

}  // namespace kestrel::etcd_log
