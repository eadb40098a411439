#include "lab/simulate/real_cycles.h"

namespace kestrel::lab::simulate {
namespace {

void measure(const wire::Frame& frame, recording::Time at, check::CycleMeter& meter) {
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) meter.announced(beacon->cycle, at);
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) meter.reported(report->version);
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) {
    meter.aired(recording::PageAired{page->page, page->group, page->group == kKeyGroup, page->range.lower,
                                     page->range.upper.value_or(""), page->first_slot, page->end_slot - 1U},
                at);
  }
  // Hot records air with their keys, and besides their turn on a disk.
  const auto* rows = std::get_if<wire::RowsFrame>(&frame);
  if (rows != nullptr && rows->parts.front().group != kKeyGroup)
    meter.aired(recording::RowsAired{rows->parts.front().group, rows->ids}, at);
}

}  // namespace

void RealCycles::hear(const wire::Block& block, Time now) {
  check::CycleMeter& meter = meters_[{block.label.lineage, block.label.channel}];
  on_air_ = block.label.lineage;
  meter.on_air(recording::Time(now), block.label.epoch);
  for (Reader payload(block.payload); !payload.done();) {
    if (const auto frame = wire::read_frame(payload)) measure(*frame, recording::Time(now), meter);
  }
}

void RealCycles::hear_packet(ChannelIndex channel, Time now) {
  if (on_air_) meters_[{*on_air_, channel}].packet_aired(recording::Time(now));
}

void RealCycles::begin(Lineage lineage, const store::ChannelStores& stores) {
  for (const ChannelIndex channel : stores.channels()) {
    const store::Store& store = stores[channel];
    check::CycleMeter& meter = meters_[{lineage, channel}];
    meter.has_groups(store.schema().groups.size(), {});
    for (PageNumber page = 0; page < store.page_count(); ++page) {
      if (store.peek(page) != nullptr) meter.opened(page, {});
    }
  }
}

void RealCycles::interrupted(Lineage lineage) {
  for (auto& [carrier, meter] : meters_) {
    if (carrier.first == lineage) meter.rows_interrupted();
  }
}

void RealCycles::committed(Carrier carrier, const Schema& schema, const Changes& changes, Time now) {
  meters_[carrier].has_groups(schema.groups.size(), recording::Time(now));
  for (const RangeChange& change : changes.range_changes) {
    if (change.kind == RangeChange::Kind::kOpened) meters_[carrier].opened(change.page, recording::Time(now));
    if (change.kind == RangeChange::Kind::kClosed) meters_[carrier].closed(change.page, recording::Time(now));
  }
}

void RealCycles::check_ages(const AnswerTimes& answers, const Truth& truth) const {
  for (const auto& [source, answered] : answers) {
    const auto [lineage, version, channels] = source;
    const Time made = truth.at(lineage).made(version);
    Duration allowed{};
    for (const auto& [carrier, meter] : meters_) {
      if (carrier.first == lineage && ChannelSet::from_bits(channels).has(carrier.second))
        allowed = std::max(allowed, meter.oldest_allowed(recording::Time(made), recording::Time(answered)));
    }
    require(answered - made <= allowed,
            "P4: the answer at {:.3f} s was {:.3f} s old, and two real cycles are {:.3f} s",
            seconds(answered), seconds(answered - made), seconds(allowed));
  }
}

void RealCycles::check_announcements() const {
  for (const auto& [carrier, meter] : meters_) {
    const check::CycleMeter::Announcement worst = meter.worst_announcement();
    require(!worst.too_long(),
            "P4: at {:.3f} s a cycle of {:.3f} s was announced, and the real one was {:.3f} s",
            seconds(worst.at.time_since_epoch()), seconds(worst.cycle), seconds(worst.real));
  }
}

}  // namespace kestrel::lab::simulate
