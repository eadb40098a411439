#include "format/repair/report_receiver.h"

#include <algorithm>

namespace kestrel::repair {
namespace {

/// Frames come more often than this unless the signal has gone.
constexpr double kLongestStepSeconds = 0.6;
constexpr double kRateMemorySeconds = 2;

}  // namespace

void ReportReceiver::learn_of(Version version, Instant arrival) {
  if (version <= latest_sent_) return;
  latest_sent_ = version;
  last_news_ = std::max(last_news_, arrival);
}

void ReportReceiver::note_progress(Reach& furthest, Reach reach, Instant arrival) {
  // A replay or a slower line may repeat a part, which is no news.
  if (std::get<0>(reach) <= latest_sent_ || reach <= furthest) return;
  furthest = reach;
  last_news_ = std::max(last_news_, arrival);
}

void ReportReceiver::take(const wire::Frame& frame, const wire::Block& block) {
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
    take(*report, block);
  } else if (const auto* repair = std::get_if<wire::RepairFrame>(&frame)) {
    measure_rate(*repair, block.arrival);
    take(*repair, block);
  } else if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
    learn_of(beacon->version, block.arrival);
    last_beacon_ = std::max(last_beacon_, block.arrival);
  }
}

void ReportReceiver::take(const wire::ReportFrame& frame, const wire::Block& block) {
  streams_[frame.section].take(frame, block.label.epoch, block.arrival);
  const Part part{
      frame.stream,  frame.section,           frame.section == kSections.back() && frame.ends_report(),
      frame.version, frame.offset + frame.at, frame.offset + frame.end()};
  // Reports leave in order. A replay can begin past rows that are awaited, which shows that they were missed.
  if (!behind_rows_ && frame.version > latest_sent_) latest_sent_ = frame.version - 1;
  if (frame.rows.bytes > 0) expect_rows(frame, part, block);
  note_progress(furthest_, {frame.version, frame.section, frame.end()}, block.arrival);
  // A successor sends again, whole, the report that its predecessor's last part began.
  settle();
  const auto order = [](const Part& each) { return std::tie(each.version, each.section, each.from); };
  const auto extends = [&](const Part& last) {
    return std::tie(part.stream, part.version, part.section) ==
               std::tie(last.stream, last.version, last.section) &&
           part.to > last.to;
  };
  if (frame.version > latest_sent_ && (arriving_.empty() || order(part) > order(arriving_.back()))) {
    settle(std::exchange(block_ended_, false) || arriving_.size() >= wire::kMostRowsInPart);
    arriving_.push_back(part);
  } else if (frame.version > latest_sent_ && extends(arriving_.back())) {
    arriving_.back().to = part.to;
    arriving_.back().ends_version = part.ends_version;
  }
  settle();
}

void ReportReceiver::expect_rows(const wire::ReportFrame& frame, Part part, const wire::Block& block) {
  behind_rows_ = true;
  std::vector<Vouchers<Role>::Voucher> vouchers;
  vouchers.reserve(frame.row_count());
  for (std::size_t place = 0; place < frame.row_count(); ++place) {
    part.from = frame.offset + frame.row(place).at;
    part.to = part.from + frame.row(place).size;
    const Row row{part, frame.row(place).at + frame.row(place).size};
    vouchers.push_back({row, frame.digest(place), static_cast<std::uint16_t>(place)});
  }
  rows_.expect({wire::Flow::kReportRows, block.label.sender(), frame.rows.first_number}, frame.row_count(),
               std::move(vouchers), block.arrival, std::bind_front(&ReportReceiver::use, this));
}

void ReportReceiver::settle(bool overdue) {
  auto part = arriving_.begin();
  for (; part != arriving_.end(); ++part) {
    const bool waits = !overdue && part->version > latest_sent_ &&
                       streams_[part->section].lacks(part->stream, part->from, part->to);
    latest_sent_ = std::max(latest_sent_, part->ends_version && !waits ? part->version : part->version - 1);
    if (waits) break;
  }
  arriving_.erase(arriving_.begin(), part);
}

void ReportReceiver::take(const wire::RepairFrame& frame, const wire::Block& block) {
  block_ended_ = true;
  behind_rows_ = false;
  if (!wants_repair()) sums_.forget_runs();
  for (const Section section : kSections) {
    streams_[section].take(frame.stream, frame.windows[section], false);
    if (!frame.short_sums.packets.empty())
      streams_[section].take(frame.stream, frame.window_of(frame.short_sums, section), true);
  }
  if (!wants_repair()) return sums_.clear();
  expect_sums(frame, frame.long_sums, block);
  expect_sums(frame, frame.short_sums, block);
  settle();
}

void ReportReceiver::expect_sums(const wire::RepairFrame& frame, const wire::RepairFrame::Sums& sums,
                                 const wire::Block& block) {
  if (sums.packets.empty()) return;
  const wire::PacketId first = sums.first(block.label);
  std::vector<Vouchers<Role>::Voucher> vouchers;
  vouchers.reserve(sums.packets.size());
  for (std::uint16_t place = 0; const auto& [section, row_class, digest] : sums.packets) {
    const RowSum rows{frame.window_of(sums, section), row_class, first + place};
    vouchers.push_back({StreamSum{frame.stream, section, rows}, digest, place++});
  }
  sums_.expect(first, sums.packets.size(), std::move(vouchers), block.arrival,
               std::bind_front(&ReportReceiver::use, this));
}

void ReportReceiver::measure_rate(const wire::RepairFrame& frame, Instant arrival) {
  const double step = seconds(arrival - std::exchange(last_frame_, arrival));
  if (step < 0 || step > kLongestStepSeconds) return;
  const double kept = 1 - step / kRateMemorySeconds;
  recent_seconds_ = recent_seconds_ * kept + step;
  for (const Section section : kSections) {
    const auto packets =
        std::ranges::count(frame.long_sums.packets, section, &wire::RepairFrame::Packet::section);
    recent_packets_[section] = recent_packets_[section] * kept + static_cast<double>(packets);
  }
}

std::optional<Duration> ReportReceiver::repair_time(Section section) const {
  const std::optional<std::size_t> lacking = streams_[section].packets_lacking();
  if (lacking == 0) return Duration::zero();
  if (!lacking || recent_packets_[section] < 1) return std::nullopt;
  return from_seconds(static_cast<double>(*lacking) * recent_seconds_ / recent_packets_[section]);
}

std::size_t ReportReceiver::waiting_bytes() const {
  return streams_[kFirstSection].waiting_bytes() + streams_[kOtherSection].waiting_bytes();
}

std::optional<std::pair<Section, Version>> ReportReceiver::drop_for_replay(bool is_promised, Instant now) {
  const auto awaits_replay = [&](ReportStream& stream) {
    return stream.is_at_hole() && (is_promised || stream.is_refilling(now));
  };
  if (std::ranges::none_of(streams_, awaits_replay)) return std::nullopt;
  const auto first = streams_[kFirstSection].longest_held();
  const auto other = streams_[kOtherSection].longest_held();
  const bool is_first = first && (!other || *first < *other);
  const auto& longest = is_first ? first : other;
  if (!longest) return std::nullopt;
  const Section section = is_first ? kFirstSection : kOtherSection;
  streams_[section].drop(longest->second);
  return std::pair(section, longest->second);
}

bool ReportReceiver::use(const Role& role, const wire::RowPacket& packet) {
  if (const auto* sum = std::get_if<StreamSum>(&role)) {
    streams_[sum->section].take(sum->stream, sum->rows, packet.row);
    return true;
  }
  const Part& part = std::get<Row>(role).part;
  if (packet.row.size() == part.to - part.from)
    streams_[part.section].take(part.stream, part.from, packet.row);
  return part.version <= latest_sent_;
}

bool ReportReceiver::wants_repair() const {
  return std::ranges::any_of(streams_, &ReportStream::wants_repair);
}

bool ReportReceiver::take(const wire::RowPacket& packet, Instant arrival) {
  const bool is_row = packet.id.flow == wire::Flow::kReportRows;
  if (!is_row && !wants_repair()) return false;
  const auto is_wanted = [this](const Role& role) {
    const auto* sum = std::get_if<StreamSum>(&role);
    return sum == nullptr || streams_[sum->section].wants_repair();
  };
  bool fills_hole = false;
  const auto fill = [&](const Role& role, const wire::RowPacket& vouched) {
    fills_hole = use(role, vouched);
    // On a slow link, one block's rows take longer than a silence does. They put one off, but end none.
    const auto* row = std::get_if<Row>(&role);
    if (row != nullptr && seconds(arrival - last_news_) <= kLongestStepSeconds)
      note_progress(furthest_row_, {row->part.version, row->part.section, row->end}, arrival);
  };
  Vouchers<Role>& vouchers = is_row ? rows_ : sums_;
  if (!vouchers.redeem(packet, is_wanted, fill)) vouchers.keep(packet, arrival);
  const std::size_t waiting = arriving_.size();
  settle();
  return fills_hole || arriving_.size() < waiting;
}

}  // namespace kestrel::repair
