#include "server/broadcast/multiplex.h"

#include <bit>

#include "server/broadcast/model_shelf.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSharingInterval = 250ms;
/// Beyond each channel's own floor, the disks of all keep this much for each byte of reports. So a quiet
/// channel goes on turning while another fills the link.
constexpr double kPagesForReportByte = 0.08;
/// A channel admits what it can send in this long, since terminals move at the slowest one's pace. One whose
/// reports have waited this long gets half of the link, whatever the others have admitted since.
constexpr Duration kLongestChannelQueue = 1s;
/// A channel that has begun no block for this long goes first, until it has.
constexpr Duration kLongestWithoutNews = 200ms;
/// Behind a queue as short as this, it admits a report of any size.
constexpr Duration kShortChannelQueue = kLongestChannelQueue / 4;
/// For the reports of all channels together.
constexpr Duration kLongestLinkQueue = 3s;
constexpr double kMostLinkSlowness = 8;
/// About what parity, repair and the disks' floor leave.
constexpr double kReportsPartOfFullLink = 0.7;
/// Of that, this much is kept for the channels that have queued little.
constexpr double kReservedPartOfQueue = 0.1;
constexpr double kLargestPartOfQueue = 0.8;
/// A cap's packets leave in bursts of a whole bucket, which a Pacer does not allow for.
constexpr double kUsablePartOfCap = 0.98;

void add_disk(std::vector<wire::DiskPlan>& disks, const wire::DiskPlan& disk) {
  const auto alike = std::ranges::find_if(disks, [&](const wire::DiskPlan& each) {
    return each.kind == disk.kind && each.groups == disk.groups;
  });
  if (alike == disks.end()) return disks.push_back(disk);
  alike->bytes += disk.bytes;
  alike->period = std::max(alike->period, disk.period);
}

void add_status(AirStatus& sum, const AirStatus& more) {
  sum.cycle = std::max(sum.cycle, more.cycle);
  sum.backlog = std::max(sum.backlog, more.backlog);
  for (const wire::DiskPlan& disk : more.disks) add_disk(sum.disks, disk);
  sum.page_count += more.page_count;
  sum.outlook.room_for_pages += more.outlook.room_for_pages;
  sum.outlook.headroom += more.outlook.headroom;
  for (const auto wait :
       {&Outlook::price_wait, &Outlook::record_wait, &Outlook::price_start, &Outlook::record_start})
    sum.outlook.*wait = std::max(sum.outlook.*wait, more.outlook.*wait);
  for (const Section section : kSections) {
    sum.repair[section] = {std::min(sum.repair[section].window, more.repair[section].window),
                           std::min(sum.repair[section].speed, more.repair[section].speed)};
  }
  sum.history_versions = std::min(sum.history_versions, more.history_versions);
  for (std::size_t use = 0; use < sum.bytes_sent.size(); ++use)
    sum.bytes_sent[use].second += more.bytes_sent[use].second;
}

}  // namespace

ChannelIndex Multiplex::Turns::next(ChannelSet willing) const {
  ChannelIndex first = *willing.begin();
  for (const ChannelIndex channel : willing) first = served_[channel] < served_[first] ? channel : first;
  return first;
}

void Multiplex::Turns::take(ChannelIndex channel, double cost) {
  clock_ = std::max(clock_, served_[channel]);
  served_[channel] = clock_ + cost;
}

Multiplex::Multiplex(FeedId feed, Lineage lineage, const wire::SigningKey& key, AirSettings settings,
                     const store::ChannelStores& stores, Executor executor, Threading threading)
    : feed_(feed),
      descent_{.rank = {.lineage = lineage}},
      key_(key),
      settings_(std::move(settings)),
      stores_(stores),
      executor_(std::move(executor)),
      threading_(std::move(threading)),
      shelf_(std::make_shared<ModelShelf>()),
      pacer_(settings_) {
  while (members_.size() < table().count()) add_member(stores_.version());
}

void Multiplex::add_member(Version base) {
  const auto channel = static_cast<ChannelIndex>(members_.size());
  const AirSettings own = settings_of(channel);
  members_.push_back({std::make_unique<Broadcaster>(feed_, descent_.rank.lineage, key_, own, stores_[channel],
                                                    executor_, threading_, shelf_),
                      base, cap_for(own)});
  planned_.reset();
}

AirSettings Multiplex::settings_of(ChannelIndex channel) const {
  AirSettings own = channel_settings(settings_, table(), channel);
  if (cipher_) own.max_packet_bytes -= wire::kCipherBytes;
  return own;
}

std::optional<Pacer> Multiplex::cap_for(AirSettings own) const {
  if (own.rate_bits_per_second == settings_.rate_bits_per_second) return std::nullopt;
  own.rate_bits_per_second =
      static_cast<std::uint64_t>(static_cast<double>(own.rate_bits_per_second) * kUsablePartOfCap);
  return Pacer(own);
}

void Multiplex::committed(ChannelIndex channel, const Commit& commit, const FlatChanges& changes, Instant now,
                          const ForEach& for_each) {
  const bool is_new = channel == members_.size();
  if (is_new) {
    add_member(commit.version - 1);
    (*this)[channel].continue_as(descent_);
  }
  (*this)[channel].committed(commit, changes, now, for_each);
  if (is_new && epoch_) take_over(channel, *epoch_, commit.version - 1, now);
}

void Multiplex::continue_as(const Descent& descent) {
  descent_ = descent;
  for (Member& member : members_) member.broadcaster->continue_as(descent);
}

void Multiplex::take_over(ChannelIndex channel, Epoch epoch, Version heard, Instant now) {
  if (std::exchange(epoch_, epoch) != epoch) pacer_.empty(now);
  if (!lone() && !planned_) replan(now);
  (*this)[channel].take_over(epoch, std::max(heard, members_[channel].base), now);
}

void Multiplex::stand_down() {
  epoch_.reset();
  for (Member& member : members_) member.broadcaster->stand_down();
}

void Multiplex::forget_old_reports(Instant now) {
  const auto is_beyond_replay = [&](Version version) {
    std::uint64_t later = 0;
    for (const Member& member : members_) later += member.broadcaster->logged_from(version + 1);
    return later > kReplayableBytes;
  };
  Version first = 0;
  for (Version step = std::bit_floor(stores_.version()); step > 0; step /= 2)
    first += is_beyond_replay(first + step - 1) ? step : 0;
  for (Member& member : members_) member.broadcaster->replays_only_from(first, now);
}

void Multiplex::replan(Instant now) {
  forget_old_reports(now);
  note_finished_splits();
  const Duration elapsed = now - std::exchange(planned_, now).value_or(now);
  for (Meter* meter : {&unused_air_, &files_air_}) meter->settle(elapsed);
  std::vector<AirNeed> needs;
  needs.reserve(members_.size());
  for (const Member& member : members_) needs.push_back(member.broadcaster->need());
  const auto shares_without = [&](double lost) {
    return share_link(settings_, table(), pacer_.rate() - std::min(lost, pacer_.rate() / 2), needs);
  };
  std::vector<LinkShare> shares = shares_without(lost_air());
  const std::vector<LinkShare> unhurried = shares_without(files_air_.per_second());
  for (const ChannelIndex channel : channels()) {
    shares[channel].pace = std::min(shares[channel].page_rate / unhurried[channel].page_rate, 1.0);
    // Models and repair windows are sized for the cache, and should not follow every ripple.
    const std::size_t cache = members_[channel].share.cache_bytes;
    if (shares[channel].cache_bytes > cache - cache / 8 && shares[channel].cache_bytes < cache + cache / 8)
      shares[channel].cache_bytes = cache;
    (*this)[channel].share_link(members_[channel].share = shares[channel]);
  }
}

std::optional<ChannelIndex> Multiplex::overdue(Instant now) const {
  std::optional<ChannelIndex> longest;
  Instant since = now - kLongestChannelQueue;
  for (const ChannelIndex channel : channels()) {
    const Instant oldest = (*this)[channel].backlog().since;
    // No reply waits for the replay of reports that are past their deadline.
    if (oldest >= since || oldest < now - kOnAirDeadline) continue;
    longest = channel;
    since = oldest;
  }
  return longest;
}

ChannelSet Multiplex::short_of_news(Instant now) const {
  ChannelSet urgent;
  for (const ChannelIndex channel : channels()) {
    if (now - (*this)[channel].backlog().last_news > kLongestWithoutNews) urgent.add(channel);
  }
  return urgent;
}

double Multiplex::give_out(ChannelIndex channel, bool with_pages, Instant now,
                           std::vector<Bytes>& datagrams) {
  std::optional<Pacer>& cap = members_[channel].cap;
  std::optional<Bytes> packet =
      cap && !cap->allows_packet() ? std::nullopt : (*this)[channel].take_packet(now, with_pages);
  if (!packet) return 0;
  const std::size_t bytes = wire::air_bytes(*packet) + (cipher_ ? wire::kCipherBytes : 0);
  pacer_.spend(bytes);
  if (cap) cap->spend(bytes);
  datagrams.push_back(std::move(*packet));
  return static_cast<double>(bytes);
}

void Multiplex::take_turns(ChannelSet sending, Instant now, std::vector<Bytes>& datagrams, Duration lead) {
  const std::optional<ChannelIndex> late = overdue(now);
  const ChannelSet urgent = short_of_news(now);
  const auto packet_bytes = static_cast<double>(settings_.max_packet_bytes);
  ChannelSet with_reports = sending;
  ChannelSet with_pages = sending;
  while (pacer_.allows_packet(lead)) {
    if (with_pages.empty()) pages_owed_ = 0;
    const bool owed = pages_owed_ >= packet_bytes;
    if (!owed && !with_reports.empty()) {
      const ChannelSet first = with_reports.meets(urgent) ? with_reports & urgent : with_reports;
      favours_overdue_ = !favours_overdue_ && late && first.has(*late);
      const ChannelIndex channel = favours_overdue_ ? *late : report_turns_.next(first);
      const double bytes = give_out(channel, false, now, datagrams);
      if (bytes == 0) with_reports.remove(channel);
      if (bytes > 0 && !favours_overdue_) report_turns_.take(channel, bytes);
      pages_owed_ += bytes * kPagesForReportByte;
    } else if (!with_pages.empty() &&
               (owed || pacer_.allows_packet())) {  // Only reports run ahead of the rate.
      const ChannelIndex channel = page_turns_.next(with_pages);
      const double bytes = give_out(channel, true, now, datagrams);
      if (bytes == 0) with_pages.remove(channel);
      if (bytes > 0) page_turns_.take(channel, bytes / members_[channel].share.page_rate);
      pages_owed_ = std::max(pages_owed_ - bytes, 0.0);
    } else {
      return;
    }
  }
}

void Multiplex::poll_channels(Instant now, std::vector<Bytes>& datagrams, Duration lead) {
  if (lone()) return (*this)[kRestChannel].poll(now, datagrams, lead);
  if (!planned_ || now - *planned_ >= kSharingInterval) threading_.with_store([&] { replan(now); });
  const double spilled = std::min(pacer_.refill(now), pacer_.rate() * seconds(kTakeoverTimeout));
  ChannelSet sending;
  for (const ChannelIndex channel : channels()) {
    if (std::optional<Pacer>& cap = members_[channel].cap) cap->refill(now);
    if ((*this)[channel].attend(now)) sending.add(channel);
  }
  if (stopped_by_rate_ && !sending.empty()) unused_air_.add(static_cast<std::size_t>(spilled));
  take_turns(sending, now, datagrams, lead);
  stopped_by_rate_ = !sending.empty() && !pacer_.allows_packet();
}

Instant Multiplex::next_poll() const {
  return !lone() && epoch_ ? pacer_.next_batch() : (*this)[kRestChannel].next_poll();
}

void Multiplex::left_at(Instant time) { lone() ? (*this)[kRestChannel].left_at(time) : pacer_.left_at(time); }

ChannelSet Multiplex::capped() const {
  ChannelSet with_caps;
  for (const ChannelIndex channel : channels()) {
    if (!lone() && members_[channel].cap) with_caps.add(channel);
  }
  return with_caps;
}

std::pair<Duration, Duration> Multiplex::report_intervals() const {
  std::pair bounds(Duration::max(), Duration::zero());
  for (const Member& member : members_) {
    const Duration interval = member.broadcaster->report_interval();
    bounds = {std::min(bounds.first, interval), std::max(bounds.second, interval)};
  }
  return bounds;
}

LinkRoom Multiplex::room() const {
  LinkRoom all = free_room();
  for (const ChannelIndex channel : channels()) all.forms[channel] = (*this)[channel].report_forms();
  return all;
}

LinkRoom Multiplex::free_room() const {
  if (lone()) return {{(*this)[kRestChannel].report_room(), (*this)[kRestChannel].largest_report()}};
  // A sender that is short of processor time takes longer over what it has queued.
  const double slowness =
      pacer_.rate() / std::max(pacer_.rate() - lost_air(), pacer_.rate() / kMostLinkSlowness);
  const auto bytes = [](double amount) { return static_cast<std::size_t>(std::max(amount, 0.0)); };
  const double most = pacer_.rate() * seconds(kLongestLinkQueue) * kReportsPartOfFullLink;
  const double reserve = most * kReservedPartOfQueue;
  ByChannel<double> queued{};
  double free = most - reserve;
  for (const ChannelIndex channel : channels())
    free -= queued[channel] = static_cast<double>((*this)[channel].backlog().bytes) * slowness;

  const std::size_t largest = std::min(bytes(most * kLargestPartOfQueue), kMaxReportBytes);
  LinkRoom all{{std::min(bytes(std::max(free, 0.0) + reserve), largest), largest}};
  for (const ChannelIndex channel : channels()) {
    // By turns, as much of each other queue leaves before its own has.
    double ahead = 0;
    for (const ChannelIndex other : channels()) ahead += std::min(queued[other], queued[channel]);
    const std::optional<Pacer>& cap = members_[channel].cap;
    const double wait =
        std::max(ahead / pacer_.rate(), cap ? queued[channel] / cap->rate() : 0) / kReportsPartOfFullLink;
    double left = std::max(free, reserve / static_cast<double>(members_.size()) - queued[channel]);
    if (wait > seconds(kShortChannelQueue))
      left = std::min(left, queued[channel] / slowness * (seconds(kLongestChannelQueue) / wait - 1));
    ReportRoom& own = all.channels[channel];
    own.largest = std::min((*this)[channel].largest_report(), largest);
    own.room = std::min({(*this)[channel].report_room(), bytes(left), own.largest});
  }
  return all;
}

void Multiplex::change_settings(AirSettings settings) {
  settings_ = std::move(settings);
  pacer_.change(settings_);
  if (cipher_) cipher_->configure(key_, settings_.max_packet_bytes);
  planned_.reset();
  for (const ChannelIndex channel : channels()) {
    const AirSettings own = settings_of(channel);
    members_[channel].cap = cap_for(own);
    (*this)[channel].change_settings(own);
  }
}

void Multiplex::change_key(const wire::SigningKey& key) {
  key_ = key;
  if (cipher_) cipher_->configure(key_, settings_.max_packet_bytes);
  for (Member& member : members_) member.broadcaster->change_key(key);
}

AirStatus Multiplex::status(ChannelSet together) const {
  AirStatus sum = (*this)[*together.begin()].status();
  for (const ChannelIndex channel : together - ChannelSet::only(*together.begin()))
    add_status(sum, (*this)[channel].status());
  // A terminal gives one channel the room that another leaves.
  const bool has_rows = std::ranges::count(sum.disks, wire::DiskPlan::Kind::kRows, &wire::DiskPlan::kind) > 0;
  if (sum.outlook.headroom >= 0 && !has_rows) sum.outlook.price_wait = sum.outlook.record_wait = {};
  return sum;
}

}  // namespace kestrel::broadcast
