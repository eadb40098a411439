#include "server/etcd_log/log_layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>
#include <sstream>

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

constexpr std::string_view kChecksumSuffix = ".sum";

std::string checksum_key(std::string_view key) { return std::string(key).append(kChecksumSuffix); }

std::string checksum_of(std::string_view key, std::string_view value) {
  const std::string text = fmt::format("{}={}", key, value);
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

EntryLabel read_label(Reader& in) {
  return {.epoch = in.bounded<Epoch>(), .digest = in.fixed<std::uint64_t>(), .pieces = in.bounded()};
}

}  // namespace

std::string spell_number(std::uint64_t number) { return fmt::format("{:020}", number); }
std::string entry_key(Version version) { return "news/entry/" + spell_number(version); }
std::string pieces_key(Version version) { return "piece/" + spell_number(version); }

std::string refusals_key(Version head) { return "refused/" + spell_number(head); }

std::string refusal_key(Lineage lineage, Epoch epoch, Version head) {
  return fmt::format("{}/{}/{}", refusals_key(head), epoch, lineage);
}

void put_checked(EtcdTransaction& transaction, std::string_view key, const std::string& value) {
  transaction.put(key, value).put(checksum_key(key), checksum_of(key, value));
}

void require_checked(EtcdTransaction& transaction, std::string_view key, const std::string& value) {
  transaction.require(key, value).require(checksum_key(key), checksum_of(key, value));
}

std::optional<std::string> find_checked(const KeyValues& pairs, std::string_view key) {
  const auto value = pairs.find(key);
  const auto checksum = pairs.find(checksum_key(key));
  if (value == pairs.end() || checksum == pairs.end() || checksum->second != checksum_of(key, value->second))
    return std::nullopt;
  return value->second;
}

std::string spell_ancestors(const std::vector<Ancestor>& ancestors) {
  std::string text;
  for (const auto& [lineage, last, name, epoch] : ancestors)
    text += fmt::format("{} {} {} {}\n", lineage, last, name, epoch);
  return text;
}

std::vector<Ancestor> parse_ancestors(const std::string& text) {
  std::vector<Ancestor> ancestors;
  std::istringstream lines(text);
  for (Ancestor each; lines >> each.lineage >> each.last >> each.name >> each.epoch;)
    ancestors.push_back(each);
  return ancestors;
}

LogState read_unchecked_state(const KeyValues& pairs) {
  const std::uint64_t format = find_number(pairs, kFormatKey);
  if (format != kLogFormat && format != kUncheckedLogFormat) {
    throw FormatError(fmt::format("the log has format {}, and this release reads {}", format, kLogFormat));
  }
  LogState state{.head = {.epoch = static_cast<Epoch>(find_number(pairs, kEpochKey)),
                          .holder = find_value(pairs, kHolderKey),
                          .version = find_number(pairs, kHeadKey),
                          .lineage = find_number(pairs, kLineageKey),
                          .origin = find_number(pairs, format == kLogFormat ? kOriginKey : kLineageKey)},
                 .generation = find_number(pairs, kGenerationKey),
                 .trimmed = find_number(pairs, kTrimmedKey),
                 .claim = find_number(pairs, kClaimKey)};
  if (format == kUncheckedLogFormat) return state;
  state.head.name = find_number(pairs, kNameKey);
  state.head.ancestors = parse_ancestors(find_value(pairs, kAncestorsKey));
  return state;
}

LogState read_state(const KeyValues& pairs) {
  LogState state = read_unchecked_state(pairs);
  if (find_number(pairs, kFormatKey) == kUncheckedLogFormat && !pairs.contains(checksum_key(kFormatKey)))
    return state;
  for (const std::string_view key :
       {kFormatKey, kLineageKey, kOriginKey, kNameKey, kAncestorsKey, kGenerationKey, kEpochKey, kHolderKey,
        kClaimKey, kHeadKey, kTrimmedKey}) {
    if (find_value(pairs, checksum_key(key)) != checksum_of(key, find_value(pairs, key)))
      throw FormatError(fmt::format("the log's key {} fails its checksum", key));
  }
  return state;
}

void write_state(const LogState& state, KeyValues& pairs) {
  EtcdTransaction writes;
  writes.erase(state_keys()).erase({refusals_key(0), refusals_key(UINT64_MAX)});
  put_checked(writes, kFormatKey, spell_number(kLogFormat));
  put_checked(writes, kLineageKey, spell_number(state.head.lineage));
  put_checked(writes, kOriginKey, spell_number(state.head.origin));
  put_checked(writes, kNameKey, spell_number(state.head.name));
  put_checked(writes, kAncestorsKey, spell_ancestors(state.head.ancestors));
  put_checked(writes, kEpochKey, spell_number(state.head.epoch));
  put_checked(writes, kHolderKey, state.head.holder);
  put_checked(writes, kClaimKey, spell_number(state.claim));
  put_checked(writes, kHeadKey, spell_number(state.head.version));
  put_checked(writes, kTrimmedKey, spell_number(state.trimmed));
  replay(writes.request(), pairs);
}

void check_not_stuck(const LogState& state, const KeyValues& pairs) {
  if (pairs.contains(refusal_key(state.head.lineage, state.head.epoch, state.head.version)))
    throw FormatError("the member has refused a write that the others took");
}

EntryLabel EntryLabel::describe(Epoch epoch, ByteView entry) {
  return {epoch, XXH3_64bits(entry.data(), entry.size()),
          entry.empty() ? 0 : (entry.size() - 1) / kPieceBytes};
}

EntryLabel EntryLabel::read(std::string_view value) {
  Reader in(as_bytes(value));
  return read_label(in);
}

std::string EntryLabel::prefix() const {
  Bytes label;
  Writer out(label);
  out.varint(epoch);
  out.fixed(digest);
  out.varint(pieces);
  return std::string(as_text(label));
}

std::string EntryLabel::value(ByteView entry) const {
  return prefix().append(as_text(entry.subspan(pieces * kPieceBytes)));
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
