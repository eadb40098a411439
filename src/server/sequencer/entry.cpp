#include "server/sequencer/entry.h"

#include "base/record/limits.h"
#include "server/sequencer/formats.h"

namespace kestrel::sequencer {
namespace {

constexpr std::uint64_t kNewOrigin = 1;
constexpr std::uint64_t kRemembered = 2;
constexpr std::uint64_t kSameReceipt = 4;
constexpr std::uint64_t kHasDigest = 8;
constexpr std::uint64_t kSelfChosen = 16;
constexpr std::uint64_t kEndsName = 32;
constexpr std::uint64_t kOtherChannels = 64;
constexpr std::uint64_t kHasSilentPublishers = 1;
constexpr std::uint64_t kHasFootprints = 2;
constexpr std::uint64_t kHasFurtherChannels = 4;
constexpr std::uint64_t kHasSeatChange = 8;
constexpr std::uint64_t kHoldsKey = 16;
constexpr std::uint64_t kDoubtsTime = 32;
constexpr std::uint64_t kHasClosures = 64;
constexpr std::uint64_t kHasUndelivered = 128;
/// Refusals come in long runs with one reason. A longer receipt is always spelled, so no entry unpacks
/// hugely.
constexpr std::size_t kLongestSameReceipt = 256;

void write_outcomes(Writer& out, const std::vector<Outcome>& outcomes) {
  out.varint(outcomes.size());
  OriginId origin = 0;
  Ticket ticket = 0;
  const Bytes* before = nullptr;
  ChannelSet channels = ChannelSet::every();
  for (const Outcome& outcome : outcomes) {
    const bool same =
        before != nullptr && before->size() <= kLongestSameReceipt && *before == outcome.receipt;
    const BatchDigest digest = outcome.remember ? outcome.remember->digest : 0;
    out.varint((outcome.origin != origin ? kNewOrigin : 0) | (outcome.remember ? kRemembered : 0) |
               (same ? kSameReceipt : 0) | (digest != 0 ? kHasDigest : 0) |
               (outcome.remember && outcome.remember->self_chosen ? kSelfChosen : 0) |
               (outcome.ends ? kEndsName : 0) | (outcome.channels != channels ? kOtherChannels : 0));
    if (outcome.origin != origin) out.fixed(outcome.origin);
    out.signed_varint(static_cast<std::int64_t>(outcome.ticket - ticket));
    if (outcome.remember) {
      write_run_name(out, outcome.remember->run);
      out.varint(outcome.remember->sequence);
      if (digest != 0) out.fixed(digest);
    }
    if (outcome.ends) write_run_name(out, *outcome.ends);
    if (std::exchange(channels, outcome.channels) != outcome.channels) out.varint(channels.bits());
    if (!same) out.sized(outcome.receipt);
    before = &outcome.receipt;
    origin = outcome.origin;
    ticket = outcome.ticket;
  }
}

RetryKey read_retry_key(Reader& in, std::uint8_t format, std::uint64_t flags) {
  const bool has_runs = format >= 6;
  return {.run = has_runs ? read_run_name(in) : read_self_chosen_name(in),
          .sequence = in.varint(),
          .digest = (flags & kHasDigest) != 0 ? in.fixed<BatchDigest>() : 0,
          .self_chosen = !has_runs || (flags & kSelfChosen) != 0};
}

std::vector<Outcome> read_outcomes(Reader& in, std::uint8_t format) {
  std::vector<Outcome> outcomes;
  OriginId origin = 0;
  Ticket ticket = 0;
  std::optional<ByteView> receipt;
  ChannelSet channels = ChannelSet::every();
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const std::uint64_t flags = in.bounded(kNewOrigin | kRemembered | kSameReceipt | kHasDigest |
                                           kSelfChosen | kEndsName | kOtherChannels);
    if ((flags & kNewOrigin) != 0) origin = in.fixed<OriginId>();
    ticket += static_cast<Ticket>(in.signed_varint());
    Outcome& outcome = outcomes.emplace_back(Outcome{.origin = origin, .ticket = ticket});
    if ((flags & kRemembered) != 0) outcome.remember = read_retry_key(in, format, flags);
    if ((flags & kEndsName) != 0) outcome.ends = read_run_name(in);
    if ((flags & kOtherChannels) != 0) channels = ChannelSet::from_bits(in.bounded<std::uint16_t>());
    outcome.channels = channels;
    if ((flags & kSameReceipt) == 0) {
      receipt = in.sized();
    } else if (!receipt || receipt->size() > kLongestSameReceipt) {
      throw FormatError("an outcome has no short receipt before it to repeat");
    }
    outcome.receipt.assign(receipt->begin(), receipt->end());
  }
  return outcomes;
}

void write_footprints(Writer& out, const std::vector<Footprint>& footprints) {
  out.varint(footprints.size());
  for (const Footprint& footprint : footprints) {
    out.fixed(footprint.key);
    out.varint(footprint.fields == kWholeRecord ? 0 : footprint.fields);
  }
  for (auto first = footprints.begin(); first != footprints.end();) {
    const std::uint64_t connection = first->connection;
    const auto end = std::find_if(first, footprints.end(),
                                  [&](const Footprint& one) { return one.connection != connection; });
    out.varint(end - std::exchange(first, end) - 1);
    out.fixed(connection);
  }
}

std::vector<Footprint> read_footprints(Reader& in, std::uint8_t format) {
  std::vector<Footprint> footprints;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto key = in.fixed<std::uint32_t>();
    const FieldMask fields = in.varint();
    footprints.push_back({key, fields == 0 ? kWholeRecord : fields});
  }
  for (std::size_t at = 0; format >= 7 && at < footprints.size();) {
    const std::size_t end = at + 1 + in.bounded(footprints.size() - at - 1);
    for (const auto connection = in.fixed<std::uint64_t>(); at < end; ++at)
      footprints[at].connection = connection;
  }
  return footprints;
}

Bytes read_sized_bytes(Reader& in) {
  const ByteView bytes = in.sized();
  return {bytes.begin(), bytes.end()};
}

/// Channel 0's part lies where a feed of one channel has it.
void write_further_channels(Writer& out, std::span<const ChannelPart> parts) {
  out.varint(parts.size());
  for (const ChannelPart& part : parts) {
    out.sized(part.changes);
    write_watermark(out, part.watermark);
    out.sized(part.bookmark);
  }
}

void read_further_channels(Reader& in, std::vector<ChannelPart>& parts) {
  for (auto left = in.bounded(kMaxChannels - 1); left > 0; --left)
    parts.push_back({read_sized_bytes(in), read_watermark(in), read_sized_bytes(in)});
}

void skip_publishers_ages(Reader& in) {
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    in.text();
    in.signed_varint();
  }
}

void write_result(Writer& out, const CommandResult& result) {
  out.varint(std::uint64_t{result.count} * 2 + (result.row.empty() ? 0 : 1));
  if (result.row.empty()) return;
  out.varint(result.row.size());
  for (const Value& value : result.row) write_value(out, value);
}

CommandResult read_result(Reader& in) {
  const std::uint64_t code = in.bounded(std::uint64_t{UINT32_MAX} * 2 + 1);
  CommandResult result{.count = static_cast<std::uint32_t>(code / 2)};
  if (code % 2 == 1) result.row.resize(in.bounded(kMaxFields));
  for (Value& value : result.row) value = read_value(in);
  return result;
}

}  // namespace

Commit Entry::commit_of(ChannelIndex channel) const {
  Commit whole = commit;
  whole.changes = channels.at(channel).changes;
  return whole;
}

std::size_t Entry::change_bytes() const {
  std::size_t bytes = 0;
  for (const ChannelPart& part : channels) bytes += part.changes.size();
  return bytes;
}

Watermarks Entry::watermarks() const {
  Watermarks all;
  std::ranges::transform(channels, all.begin(), &ChannelPart::watermark);
  return all;
}

Bytes encode_entry(const Entry& entry) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(kEntryFormat);
  out.varint(entry.lineage);
  out.varint(entry.epoch);
  out.text(entry.broadcaster);
  out.text(entry.successor);
  write_watermark(out, entry.channels.front().watermark);
  out.varint(entry.schema ? 1 : 0);
  if (entry.schema) write_schema(out, *entry.schema);
  write_commit(out, entry.commit_of(kRestChannel));
  write_outcomes(out, entry.outcomes);
  out.varint(entry.controls ? 1 : 0);
  if (entry.controls) write_controls(out, *entry.controls);
  out.sized(entry.channels.front().bookmark);
  publishers::write_signs_of_life(out, entry.signs_of_life);
  loads::write_load_changes(out, entry.loads);
  const auto further = std::span(entry.channels).subspan(1);
  const bool has_undelivered =
      std::ranges::any_of(entry.channels, [](const ChannelPart& part) { return part.undelivered > 0; });
  out.varint((entry.silent_publishers ? kHasSilentPublishers : 0) | (entry.footprints ? kHasFootprints : 0) |
             (further.empty() ? 0 : kHasFurtherChannels) | (entry.seat_change.empty() ? 0 : kHasSeatChange) |
             (entry.holds_key ? kHoldsKey : 0) | (entry.doubts_time ? kDoubtsTime : 0) |
             (entry.commit.has_closures() ? kHasClosures : 0) | (has_undelivered ? kHasUndelivered : 0));
  if (entry.silent_publishers) write_names(out, *entry.silent_publishers);
  if (entry.footprints) write_footprints(out, *entry.footprints);
  if (!further.empty()) write_further_channels(out, further);
  if (!entry.seat_change.empty()) out.sized(entry.seat_change);
  for (const ChannelPart& part : entry.channels) {
    if (has_undelivered) out.varint(part.undelivered);
  }
  if (entry.commit.has_closures()) write_closures(out, entry.commit);
  return bytes;
}

Entry decode_entry(ByteView bytes) {
  Reader in(bytes);
  const auto format = in.fixed<std::uint8_t>();
  if (format == 0 || format > kEntryFormat) {
    throw FormatError("a log entry has format " + std::to_string(format) +
                      ", and this release reads formats up to " + std::to_string(kEntryFormat));
  }
  Entry entry{.is_outdated = format < 7, .day_follows_clock = format < 8};
  entry.lineage = in.varint();
  entry.epoch = in.bounded<Epoch>();
  entry.broadcaster = in.text();
  entry.successor = in.text();
  entry.channels.front().watermark = read_watermark(in, format >= 4);
  if (in.bounded(1) == 1) entry.schema = read_schema(in);
  entry.commit = read_commit(in);
  entry.channels.front().changes = std::exchange(entry.commit.changes, {});
  entry.outcomes = read_outcomes(in, format);
  if (format >= 2) {
    if (in.bounded(1) == 1) entry.controls = read_controls(in);
    entry.channels.front().bookmark = read_sized_bytes(in);
    if (format >= 6) {
      entry.signs_of_life = publishers::read_signs_of_life(in);
    } else {
      skip_publishers_ages(in);
    }
  }
  if (format >= 3) {
    entry.loads = loads::read_load_changes(in);
    const std::uint64_t flags =
        in.bounded(kHasSilentPublishers | kHasFootprints | kHasFurtherChannels | kHasSeatChange | kHoldsKey |
                   kDoubtsTime | kHasClosures | kHasUndelivered);
    entry.holds_key = (flags & kHoldsKey) != 0;
    entry.doubts_time = (flags & kDoubtsTime) != 0;
    if ((flags & kHasSilentPublishers) != 0) entry.silent_publishers = read_names(in);
    if ((flags & kHasFootprints) != 0) entry.footprints = read_footprints(in, format);
    if ((flags & kHasFurtherChannels) != 0) read_further_channels(in, entry.channels);
    if ((flags & kHasSeatChange) != 0) entry.seat_change = read_sized_bytes(in);
    for (ChannelPart& part : entry.channels) {
      if ((flags & kHasUndelivered) != 0) part.undelivered = in.bounded<Version>(part.watermark.heard);
    }
    if ((flags & kHasClosures) != 0) read_closures(in, entry.commit);
  }
  if (!in.done()) throw FormatError("a log entry has bytes after its end");
  return entry;
}

Bytes encode_receipt(const publishers::Receipt& receipt) {
  constexpr std::size_t kUsualHeadingBytes = 12;
  Bytes bytes;
  bytes.reserve(kUsualHeadingBytes + receipt.results.size());
  Writer out(bytes);
  out.varint(static_cast<std::uint64_t>(receipt.status));
  if (receipt.status != publishers::Receipt::Status::kAcknowledged) {
    out.text(receipt.reason);
    if (!receipt.code.empty()) out.text(receipt.code);
    return bytes;
  }
  out.varint(receipt.version);
  out.varint(receipt.position);
  for (const CommandResult& result : receipt.results) write_result(out, result);
  return bytes;
}

publishers::Receipt decode_receipt(ByteView bytes, std::size_t most_results) {
  Reader in(bytes);
  publishers::Receipt receipt;
  receipt.status = static_cast<publishers::Receipt::Status>(
      in.bounded(static_cast<std::uint64_t>(publishers::Receipt::Status::kUnknown)));
  if (receipt.status != publishers::Receipt::Status::kAcknowledged) {
    receipt.reason = in.text();
    if (!in.done()) receipt.code = in.text();
    return receipt;
  }
  receipt.version = in.varint();
  receipt.position = in.bounded<std::uint32_t>();
  while (!in.done() && receipt.results.size() < most_results) receipt.results.push_back(read_result(in));
  return receipt;
}

}  // namespace kestrel::sequencer
