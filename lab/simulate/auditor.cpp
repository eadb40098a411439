#include "lab/simulate/auditor.h"

#include <utility>

#include "base/record/limits.h"
#include "lab/simulate/plain_search.h"

namespace kestrel::lab::simulate {
namespace {

/// A new signing key on one channel retires the old one on the others after this long.
constexpr Duration kOldKeyGrace = 1500ms;

/// The keys that a prefix must give, with one past its limit. It must own up to all others before its end.
std::vector<std::string> keys_of_prefix(const core::Query& query, const core::CoreAnswer& answer,
                                        const Chronicle& chronicle, ChannelSet heard) {
  const PlainSearch search(query, chronicle, answer.version);
  // The first in its order may be anywhere.
  const std::size_t limit = query.order_by.empty() ? query.limit : SIZE_MAX - 1;
  std::size_t given = 0;
  const auto is_given = [&](const std::string& key) {
    if (key <= query.after || key < query.start || (!query.end.empty() && key >= query.end) ||
        !search.matches(key))
      return false;
    const bool is_heard = heard.has(chronicle.channel_of(key, answer.version));
    const bool is_left_out =
        std::ranges::any_of(answer.left_out, [&](const KeyRun& run) { return run.range.contains(key); });
    require(is_left_out != is_heard || (answer.more && given == limit && !is_left_out),
            "P2: a scan wrongly says that it {} {}", is_left_out ? "leaves out" : "covers", key);
    given += is_heard ? 1 : 0;
    return is_heard;
  };
  std::vector<std::string> keys =
      chronicle.keys_with(query.prefix.value(), is_given, limit + 1, answer.version);
  search.sort(keys);
  keys.resize(std::min(keys.size(), query.limit + 1));
  return keys;
}

void check_shape(const core::Query& query, const core::CoreAnswer& answer, const Chronicle& chronicle,
                 ChannelSet heard) {
  const std::vector<Field>& fields = answer.schema->fields;
  require(fields.size() <= chronicle.schema().fields.size() &&
              std::equal(fields.begin(), fields.end(), chronicle.schema().fields.begin()),
          "P2: the schema is not this lineage's");
  std::vector<std::string> given;
  for (const FieldIndex field : answer.fields) given.push_back(fields.at(field).name);
  std::vector<std::string> all;
  const std::vector<GroupIndex> groups = chronicle.schema().group_by_field();
  for (std::size_t field = 0; field < groups.size() && chronicle.added_at(groups[field]) <= answer.version;
       ++field)
    all.push_back(chronicle.schema().fields[field].name);
  require(given == query.fields.value_or(all), "P2: the fields are not those asked for");
  auto keys = query.prefix ? keys_of_prefix(query, answer, chronicle, heard) : query.keys;
  const bool more = query.prefix && keys.size() > query.limit;
  if (more) keys.pop_back();
  require(core::keys_of(answer.table) == keys, "P2: {} keys at version {}, and not the {} right ones",
          answer.table.rows(), answer.version, keys.size());
  require(answer.more == more, "P2: the prefix is wrongly said to have {} keys", more ? "no more" : "more");
}

void check_values(const core::Query& query, const core::CoreAnswer& answer, const Chronicle& chronicle,
                  ChannelSet heard) {
  for (std::size_t index = 0; index < answer.table.rows(); ++index) {
    const std::string key(answer.table.key(index));
    const bool is_heard = heard.has(chronicle.channel_of(key, answer.version));
    require(is_heard == (answer.table.status(index) != KeyStatus::kNotHeard),
            "P2: {} is wrongly said {}to be heard at version {}", key, is_heard ? "not " : "",
            answer.version);
    if (!is_heard) continue;
    Row row = chronicle.row(key, answer.version);
    const auto record = core::values_of(answer.table, index);
    require(record.has_value() != row.empty(), "P2: {} is wrongly {} at version {}", key,
            record ? "listed" : "absent", answer.version);
    if (!record) continue;
    require(record->size() == answer.fields.size(), "P2: {} has {} values", key, record->size());
    row.resize(chronicle.schema().fields.size());
    for (std::size_t place = 0; place < record->size(); ++place) {
      require((*record)[place] == row[answer.fields[place]], "P2: {} has a wrong field {} at version {}{}",
              key, answer.fields[place], answer.version,
              query.pin ? fmt::format(", pinned, by route {}", static_cast<int>(answer.route)) : "");
    }
    const auto unknown = std::span(row).subspan(answer.schema->fields.size());
    require(query.fields || std::ranges::none_of(unknown, has_value),
            "P2: whole record {} lacks an added field at version {}", key, answer.version);
  }
}

}  // namespace

Auditor::Auditor(const Truth& truth, core::CoreSettings settings)
    : truth_(truth), settings_(std::move(settings)) {
  for (const ChannelIndex channel : ChannelSet::every()) channels_.emplace_back(channel, truth, tally_);
}

void Auditor::started(const core::Remembered& remembered, const ByChannel<Hearing>& saved) {
  for (const ChannelIndex channel : ChannelSet::every())
    channels_[channel].started(remembered.key_serial, saved[channel]);
  heard_ = settings_.channels;
  pins_.clear();
  settled_lineage_ = 1;
  key_serial_ = remembered.key_serial;
  key_changed_.reset();
}

ByChannel<Hearing> Auditor::hearing() const {
  ByChannel<Hearing> hearings;
  for (const ChannelIndex channel : heard_) hearings[channel] = channels_[channel].tap().hearing();
  return hearings;
}

void Auditor::received(ByteView datagram, Time arrival, bool admitted) {
  const ChannelIndex channel = wire::channel_of(datagram).value_or(kMaxChannels);
  if (!heard_.has(channel)) return;
  std::size_t room = settings_.cache_bytes;
  for (const ChannelIndex other : heard_ - ChannelSet::only(channel))
    room -= std::min(room, channels_[other].least_memory(channels_[other].tap().largest_report_block()));
  channels_[channel].received(datagram, arrival, admitted, room);
}

void Auditor::showed(const wire::Block& block) { channels_.at(block.label.channel).showed(block); }

void Auditor::advance(Time now) {
  for (const ChannelIndex channel : heard_) channels_[channel].advance(now);
  retire_keys(now);
}

void Auditor::retire_keys(Time now) {
  const std::uint32_t serial =
      greatest([](const ChannelAuditor& channel) { return channel.tap().key_serial(); });
  if (std::exchange(key_serial_, serial) < serial) key_changed_ = now;
  if (!key_changed_ || now - *key_changed_ <= kOldKeyGrace) return;
  for (const ChannelIndex channel : heard_) channels_[channel].retire_keys_below(serial);
  key_changed_.reset();
}

void Auditor::told(const core::CoreEvent& event) {
  for (auto& [id, pin] : pins_) pin.met_gap = true;
  if (event.kind != core::CoreEvent::Kind::kNewLineage) return channels_.at(event.channel).told(event);
  for (ChannelAuditor& channel : channels_) channel.told(event);
  // A terminal also starts afresh when signed data contradicts itself, which would hide a bug at either end.
  require(std::exchange(settled_lineage_, settled_lineage_ + 1) <
              greatest([](const ChannelAuditor& channel) { return channel.tap().lineage(); }),
          "the cache was dropped without a new lineage");
}

Position Auditor::due(Time now) const {
  ChannelSet unbroken;
  for (const ChannelIndex channel : heard_) {
    if (channels_[channel].is_unbroken(now)) unbroken.add(channel);
  }
  Position least = greatest(&ChannelAuditor::heard);
  for (const ChannelIndex channel : unbroken.empty() ? heard_ : unbroken)
    least = std::min(least, channels_[channel].heard());
  for (const ChannelIndex channel : unbroken) least = std::max(least, channels_[channel].heard_long_ago(now));
  return least;
}

ChannelSet Auditor::read_by(const core::CoreAnswer& answer) const {
  if (heard_.size() == 1) return heard_;
  ChannelSet read = answer.touched.channels();
  for (const std::string& key : core::keys_of(answer.table))
    read.add(truth_.at(answer.lineage).channel_of(key, answer.version));
  return read & heard_;
}

void Auditor::check_gap(const core::CoreAnswer& answer, Time now) const {
  const Position least = due(now);
  require(Position(answer.lineage, answer.version) >= least,
          "P5: an answer at version {} after report {} was heard", answer.version, least.second);
  for (const ChannelIndex channel : read_by(answer)) channels_[channel].check_gap(answer, now);
}

void Auditor::pinned(core::PinId pin, const core::PinStart& start, Time now) {
  pins_[pin] = {start, floor_, due(now)};
}

void Auditor::check(const core::Query& query, const core::CoreAnswer& answer, Time now) {
  const auto found = truth_.find(answer.lineage);
  require(found != truth_.end() && answer.version <= found->second.head() &&
              answer.time == found->second.time(answer.version),
          "P2: version {} of lineage {} was not committed at that time", answer.version, answer.lineage);
  const ChannelSet heard = settings_.hears_all ? ChannelSet::every() : settings_.channels;
  check_shape(query, answer, found->second, heard);
  check_values(query, answer, found->second, heard);
  const Position position{answer.lineage, answer.version};
  if (query.pin) check_pin(pins_.at(*query.pin), answer, found->second, now);
  require(query.pin || position >= floor_, "P3: version {} after version {}", answer.version, floor_.second);
  floor_ = std::max(floor_, position);
  check_age(answer, query.pin ? heard_ : read_by(answer), now);
  require(answer.lineage >= greatest(&ChannelAuditor::heard).first,
          "P3: an answer from lineage {} after a later one was heard", answer.lineage);
  if (!query.pin) {
    check_gap(answer, now);
    for (const ChannelIndex channel : read_by(answer))
      channels_[channel].check_reloading(answer, found->second);
  }
  settled_lineage_ = answer.lineage;
  count(query, answer);
}

void Auditor::count(const core::Query& query, const core::CoreAnswer& answer) {
  const ChannelSet read = read_by(answer);
  for (const ChannelIndex channel : heard_) {
    if (channels_[channel].has_gap())
      ++tally_[read.has(channel) ? "answers during the other section's gap"
                                 : "answers during another channel's gap"];
  }
  if (read.size() > 1) ++tally_[query.pin ? "pinned answers across channels" : "answers across channels"];
  if (!answer.left_out.empty()) ++tally_["scans that leave channels out"];
  if (query.is_search()) {
    ++tally_[fmt::format("{}searches with {}", query.pin ? "pinned " : "",
                         answer.table.rows() > 0 ? "matches" : "no match")];
  }
  if (!query.pin) return;
  constexpr std::array kRoutes{"held pages", "the ring", "history"};
  const std::string name = fmt::format("pinned {} from {}", query.prefix ? "scans" : "answers",
                                       kRoutes.at(static_cast<std::size_t>(answer.route)));
  ++tally_[name];
  if (answer.route == core::Route::kHistory && answer.age > greatest(&ChannelAuditor::cycle))
    ++tally_[name + ", in a later cycle"];
  if (pins_.at(*query.pin).met_gap) ++tally_["pinned answers after a gap"];
}

void Auditor::check_page(Lineage lineage, const Layout& layout, const core::TerminalCore::HeldPage& page) {
  const Chronicle& chronicle = truth_.at(lineage);
  const Value none;
  for (RecordId id = page.first; const std::vector<Value>& item : page.items()) {
    const Row* row = chronicle.row_in(page.channel, id++, page.version);
    for (std::size_t place = 0; row != nullptr && place < item.size(); ++place) {
      const FieldIndex field = layout.fields(page.group)[place];
      require(item[place] == (field < row->size() ? (*row)[field] : none),
              "P2: a cached page has a wrong field {} of {} at version {}", field,
              std::get<std::string>((*row)[kKeyField]), page.version);
    }
  }
  ++tally_["cached pages compared"];
}

void Auditor::check_memory(std::size_t bytes) const {
  std::size_t least = 0;
  for (const ChannelIndex channel : heard_) least += channels_[channel].least_memory();
  require(bytes <= std::max(settings_.cache_bytes, least), "a cache of {} bytes holds {}, and needs {}",
          settings_.cache_bytes, bytes, least);
}

void Auditor::check_pin(Pin& pin, const core::CoreAnswer& answer, const Chronicle& chronicle,
                        Time now) const {
  const Position position{answer.lineage, answer.version};
  require(position >= pin.floor, "P3: version {} was pinned after version {}", answer.version,
          pin.floor.second);
  require(pin.taken.value_or(position) == position, "P2: a pin moved to version {}", answer.version);
  if (pin.start.time) {
    require(chronicle.has_reached(answer.version, *pin.start.time) &&
                !chronicle.has_reached(answer.version - 1, *pin.start.time),
            "P2: version {} is not the first at its pin's time", answer.version);
  } else {
    require(position >= pin.newest_heard, "P5: version {} was pinned after report {} was heard",
            answer.version, pin.newest_heard.second);
  }
  if (pin.start.with_first_answer && !pin.taken) check_gap(answer, now);
  pin.taken = position;
}

void Auditor::check_age(const core::CoreAnswer& answer, ChannelSet channels, Time now) {
  answer_times_[{answer.lineage, answer.version, channels.bits()}] = now;
  const Duration age = now - truth_.at(answer.lineage).made(answer.version);
  Duration cycle{};
  for (const ChannelIndex channel : channels) cycle = std::max(cycle, channels_[channel].cycle());
  // The real cycle may be a fifth shorter than the one that the terminal has heard.
  require(age <= std::clamp<Duration>(2 * (cycle - cycle / 5), 2 * kMinCycle, kMaxSnapshotAge),
          "P4: an answer {:.3f} s old (said to be {:.3f}), with a cycle of {:.3f} s", seconds(age),
          seconds(answer.age), seconds(cycle));
  require(age - answer.age <= 2 * settings_.clock_bound,
          "P4: an answer {:.3f} s old is said to be {:.3f} s old", seconds(age), seconds(answer.age));
}

}  // namespace kestrel::lab::simulate
