#include "tools/inspect/air_survey.h"

#include <utility>

#include "base/record/keys_channel.h"
#include "format/wire/packet.h"
#include "tools/inspect/current_reader.h"
#include "tools/inspect/released_reader.h"

namespace kestrel::inspect {
namespace {

constexpr std::size_t kRecentParts = 20'000;

AirSurvey survey_as(std::uint8_t format, const std::filesystem::path& file, std::uint8_t channel,
                    ByteView seat) {
  RecordingReader recording(file);
  std::unique_ptr<AirReader> reader = std::make_unique<CurrentReader>(recording.source(), channel, seat);
  if (format != wire::kAirFormat)
    reader = std::make_unique<released::BlockReader>(recording.source(), format);
  AirSurvey survey(std::move(reader));
  recording.play([&](ByteView datagram, Instant arrival) {
    const std::uint8_t own = wire::channel_of(datagram).value_or(channel);
    if (own == channel || own == kKeysChannel) survey.add(datagram, arrival);
  });
  return survey;
}

}  // namespace

AirSurvey survey_recording(const std::filesystem::path& file, std::uint8_t channel, ByteView seat) {
  std::optional<AirSurvey> best;
  for (std::uint8_t format = wire::kAirFormat; format > 0 && (!best || best->reception().unknown_format > 0);
       --format) {
    AirSurvey survey = survey_as(format, file, channel, seat);
    if (!best || survey.reception().unknown_format < best->reception().unknown_format)
      best.emplace(std::move(survey));
  }
  return std::move(best.value());
}

void AirSurvey::add(ByteView datagram, Instant arrival) {
  if (wire::channel_of(datagram) == kKeysChannel) return reader_->take_shared_keys(datagram);
  count_rate(wire::air_bytes(datagram), arrival);
  if (const std::optional<BlockAired> block = reader_->receive(datagram, arrival))
    count_block(*block, arrival);
}

void AirSurvey::count_rate(std::size_t bytes, Instant arrival) {
  if (!start_) start_ = arrival;
  tally_.length = arrival - *start_;
  tally_.bytes_heard += bytes;
  last_second_.add(arrival, bytes);
  tally_.busiest_second_bytes = std::max(tally_.busiest_second_bytes, last_second_.bytes(arrival));
}

void AirSurvey::count_block(const BlockAired& block, Instant arrival) {
  if (block.lineage < tally_.lineage) return;
  if (std::exchange(tally_.lineage, block.lineage) != block.lineage) {
    tally_.versions.clear();
    recent_parts_.clear();
  }
  tally_.epochs.insert(block.epoch);
  tally_.block_bytes += block.bytes;
  if (!block.readable) ++tally_.unreadable_blocks;
  for (const AirUse& use : block.uses)
    tally_.bytes_by_use[count_use(use, arrival)] += use.bytes + use.bytes_beside;
}

std::string_view AirSurvey::count_use(const AirUse& use, Instant arrival) {
  if (const auto* page = std::get_if<PageAired>(&use.fact)) tally_.disks.add(*page, use.bytes, arrival);
  if (const auto* hot = std::get_if<HotRecordsAired>(&use.fact)) tally_.disks.add(*hot, use.bytes, arrival);
  if (const auto* beacon = std::get_if<BeaconAired>(&use.fact)) tally_.beacon = *beacon;
  if (const auto* report = std::get_if<ReportAired>(&use.fact)) {
    tally_.versions.insert(report->version);
    if (!recent_parts_.insert(*report).second) return "repeated_reports";
    if (recent_parts_.size() > kRecentParts) recent_parts_.erase(recent_parts_.begin());
  }
  return use.name;
}

}  // namespace kestrel::inspect
