#include "lab/simulate/channel_auditor.h"

#include "format/page_codec/page_codec.h"

namespace kestrel::lab::simulate {
namespace {

/// The promised 600 ms, by a clock that may drift.
constexpr Duration kLongestUnnoticedSilence = 601ms;
/// What a terminal with no pages takes besides its models and what is arriving: tables and the ends of
/// buffers.
constexpr std::size_t kFixedBytes = 160'000;
/// For all of that together, however large the models.
constexpr std::size_t kMostAllowedBytes = 200'000;
/// By the manual, a channel waits up to 5 s for a later one.
constexpr Duration kLongestWaitForOthers = 5001ms;

Position newest_report(const Tap& tap) { return {tap.lineage(), tap.newest_report()}; }

}  // namespace

void ChannelAuditor::started(std::uint32_t least_key_serial, const Hearing& saved) {
  tap_ = Tap(least_key_serial, saved, channel_);
  sure_ = SureHearing(least_key_serial, channel_);
  had_.clear();
  heard_ = {};
  heard_by_.clear();
  cycle_ = {};
  gap_open_ = {};
}

void ChannelAuditor::advance(Time now) {
  tap_.advance(now);
  heard_by_.emplace_back(now, heard_);
  while (heard_by_.size() > 1 && now - heard_by_[1].first > kLongestWaitForOthers) heard_by_.pop_front();
}

void ChannelAuditor::told(const core::CoreEvent& event) {
  if (!gap_open_[kOtherSection]) std::tie(gap_after_, gap_epoch_) = std::pair(event.version, tap_.epoch());
  if (event.kind == core::CoreEvent::Kind::kGapRepaired) count_repair(event.version);
  gap_open_[kFirstSection] = event.kind == core::CoreEvent::Kind::kGapOpened;
  gap_open_[kOtherSection] =
      gap_open_[kFirstSection] || event.kind == core::CoreEvent::Kind::kFirstGroupResumed;
}

std::size_t ChannelAuditor::least_memory(std::size_t more) const {
  std::size_t bytes = kFixedBytes + more;
  for (const auto& [group, model] : models_) bytes += model.memory_bytes;
  return tap_.working_bytes() + std::min(bytes, kMostAllowedBytes);
}

void ChannelAuditor::weigh(const wire::ModelFrame& frame, const Schema& schema) {
  Model& model = models_[frame.group];
  const wire::ModelId id = wire::model_id(frame.group, frame.model);
  if (std::exchange(model.id, id) == id) return;
  model.memory_bytes =
      std::max(model.memory_bytes,
               page_codec::PageCodec::parse(schema.fields_of(frame.group), frame.model).memory_bytes());
}

// A terminal has had every block whose packets came, whatever it says, unless by the sizes on air its cache
// cannot hold what is arriving and a second block of reports.
void ChannelAuditor::received(ByteView datagram, Time arrival, bool admitted, std::size_t cache_bytes) {
  const Position before = newest_report(tap_);
  const bool ended = tap_.hear(datagram, arrival);
  const bool is_tiny = cache_bytes < least_memory(tap_.largest_report_block());
  if (ended && (!is_tiny || (admitted && newest_report(tap_) != before))) heard_ = newest_report(tap_);
  cycle_ = is_tiny ? std::max(cycle_, tap_.cycle()) : tap_.cycle();

  const auto parsed = wire::read_packet(datagram);
  const auto* packet = std::get_if<wire::AirPacket>(&parsed);
  if (packet == nullptr) return;
  const bool is_sure = sure_.hear(*packet, datagram, arrival);
  // A block that a tiny cache gave up is news when a slower line brings it again, but only once.
  const bool is_news = (is_sure || admitted) && had_.emplace(tap_.lineage(), block_of(*packet)).second;
  if (is_news && is_tiny && wire::traffic_of(datagram) == wire::Traffic::kReport) heard_again_ = arrival;
  if (!is_sure || sure_.tap().lineage() != tap_.lineage()) return;
  heard_ = std::max(heard_, std::min(newest_report(sure_.tap()), newest_report(tap_)));
  if (sure_.tap().cycle() == tap_.cycle()) cycle_ = tap_.cycle();
}

void ChannelAuditor::showed(const wire::Block& block) {
  const Lineage lineage = block.label.lineage;
  if (!block.from_rows || lineage != tap_.lineage() || !truth_.at(lineage).has_aired(block.payload)) return;
  Reader in(block.payload);
  const std::optional<wire::Frame> frame = wire::read_frame(in);
  if (!frame) return;
  tap_.vouch_for(*frame);
  if (const auto* model = std::get_if<wire::ModelFrame>(&*frame)) weigh(*model, truth_.at(lineage).schema());
}

void ChannelAuditor::count_repair(Version through) {
  for (const Section section : kSections) {
    if (tap_.evidence().missed_any(section, gap_after_, through)) {
      ++tally_[section == kFirstSection ? "repairs of the first section" : "repairs of the other section"];
      if (tap_.epoch() != gap_epoch_) ++tally_["repairs across a takeover"];
    }
  }
}

void ChannelAuditor::check_reloading(const core::CoreAnswer& answer, const Chronicle& chronicle) {
  const Layout layout(*answer.schema);
  GroupSet groups = only(kKeyGroup);
  for (const FieldIndex field : answer.fields) groups |= only(layout.group_of(field));
  while (groups != 0) {
    const GroupIndex group = take_lowest(groups);
    const Version lost = tap_.evidence().last_lost(section_of(group), answer.version);
    // The reports since have all that was ever in a group that was added later.
    if (lost < chronicle.added_at(group)) continue;
    for (std::size_t index = 0; lost != 0 && index < answer.table.rows(); ++index) {
      const std::string key(answer.table.key(index));
      if (!answer.table.present(index) || chronicle.channel_of(key, answer.version) != channel_) continue;
      const auto id = chronicle.id_if_untouched(key, lost, answer.version);
      require(!id || tap_.evidence().vouches_for(group, *id, lost),
              "P5: group {} of {} was neither repaired, revalidated nor reloaded after version {} was lost",
              group, answer.table.key(index), lost);
    }
    if (lost != 0) ++tally_["groups of answers traced to a reload or a window"];
  }
}

void ChannelAuditor::check_gap(const core::CoreAnswer& answer, Time now) const {
  const Layout layout(*answer.schema);
  for (const FieldIndex field : answer.fields)
    require(!gap_open_[section_of(layout.group_of(field))],
            "P5: field {} is served during a gap in its group", field);
  require(!gap_open_[kFirstSection], "P5: an answer during a gap that the terminal announced");
  require(silence(now) <= kLongestUnnoticedSilence,
          "P5: an answer after {:.3f} s of silence from the reports", seconds(silence(now)));
}

Position ChannelAuditor::heard_long_ago(Time now) const {
  const bool any = !heard_by_.empty() && now - heard_by_.front().first > kLongestWaitForOthers;
  return any ? heard_by_.front().second : Position();
}

bool ChannelAuditor::is_unbroken(Time now) const {
  return tap_.lineage() != 0 && !gap_open_[kFirstSection] && silence(now) <= kLongestUnnoticedSilence;
}

}  // namespace kestrel::lab::simulate
