#include "lab/simulate/auditor.h"

#include <utility>

#include "base/record/limits.h"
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

void check_shape(const core::Query& query, const core::CoreAnswer& answer, const Chronicle& chronicle) {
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
  const auto in_range = [&](const std::string& key) {
    return key > query.after && key >= query.start && (query.end.empty() || key < query.end);
  };
  auto keys = query.prefix ? chronicle.keys_with(*query.prefix, in_range, query.limit + 1, answer.version)
                           : query.keys;
  const bool more = query.prefix && keys.size() > query.limit;
  if (more) keys.pop_back();
  require(core::keys_of(answer.table) == keys, "P2: {} keys at version {}, and not the {} right ones",
          answer.table.rows(), answer.version, keys.size());
  require(answer.more == more, "P2: the prefix is wrongly said to have {} keys", more ? "no more" : "more");
}

void check_values(const core::Query& query, const core::CoreAnswer& answer, const Chronicle& chronicle) {
  for (std::size_t index = 0; index < answer.table.rows(); ++index) {
    const std::string key(answer.table.key(index));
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

std::pair<Lineage, Version> newest_report(const Tap& tap) { return {tap.lineage(), tap.newest_report()}; }

}  // namespace

void Auditor::started(const core::Remembered& remembered, const Hearing& saved) {
  tap_ = Tap(remembered.key_serial, saved);
  sure_ = SureHearing(remembered.key_serial);
  had_.clear();
  heard_ = {};
  cycle_ = {};
  pins_.clear();
  settled_lineage_ = 1;
  gap_open_ = {};
}

std::size_t Auditor::least_memory(std::size_t more) const {
  std::size_t bytes = kFixedBytes + more;
  for (const auto& [group, model] : models_) bytes += model.memory_bytes;
  return tap_.working_bytes() + std::min(bytes, kMostAllowedBytes);
}

void Auditor::weigh(const wire::ModelFrame& frame, const Schema& schema) {
  Model& model = models_[frame.group];
  const wire::ModelId id = wire::model_id(frame.group, frame.model);
  if (std::exchange(model.id, id) == id) return;
  model.memory_bytes =
      std::max(model.memory_bytes,
               page_codec::PageCodec::parse(schema.fields_of(frame.group), frame.model).memory_bytes());
}

// A terminal has had every block whose packets came, whatever it says, unless by the sizes on air its cache
// cannot hold what is arriving and a second block of reports.
void Auditor::received(ByteView datagram, Time arrival, bool admitted) {
  const Position before = newest_report(tap_);
  const bool ended = tap_.hear(datagram, arrival);
  const bool is_tiny = settings_.cache_bytes < least_memory(tap_.largest_report_block());
  if (ended && (!is_tiny || (admitted && newest_report(tap_) != before))) heard_ = newest_report(tap_);
  cycle_ = is_tiny ? std::max(cycle_, tap_.cycle()) : tap_.cycle();

  const auto parsed = wire::read_packet(datagram);
  const auto* packet = std::get_if<wire::AirPacket>(&parsed);
  if (packet == nullptr) return;
  const bool is_sure = sure_.hear(*packet, datagram, arrival);
  // A block that a tiny cache gave up is news when a slower line brings it again, but only once.
  const bool is_news = (is_sure || admitted) && had_.emplace(tap_.lineage(), packet->block).second;
  if (is_news && is_tiny && wire::traffic_of(packet->block) == wire::Traffic::kReport) heard_again_ = arrival;
  if (!is_sure || sure_.tap().lineage() != tap_.lineage()) return;
  heard_ = std::max(heard_, std::min(newest_report(sure_.tap()), newest_report(tap_)));
  if (sure_.tap().cycle() == tap_.cycle()) cycle_ = tap_.cycle();
}

void Auditor::showed(const wire::Block& block) {
  const Lineage lineage = block.label.lineage;
  if (!block.from_rows || lineage != tap_.lineage() || !truth_.at(lineage).has_aired(block.payload)) return;
  Reader in(block.payload);
  const std::optional<wire::Frame> frame = wire::read_frame(in);
  if (!frame) return;
  tap_.vouch_for(*frame);
  if (const auto* model = std::get_if<wire::ModelFrame>(&*frame)) weigh(*model, truth_.at(lineage).schema());
}

void Auditor::count_repair(Version through) {
  for (const Section section : kSections) {
    if (tap_.evidence().missed_any(section, gap_after_, through)) {
      ++tally_[section == kFirstSection ? "repairs of the first section" : "repairs of the other section"];
      if (tap_.epoch() != gap_epoch_) ++tally_["repairs across a takeover"];
    }
  }
}

void Auditor::told(const core::CoreEvent& event) {
  if (!gap_open_[kOtherSection]) std::tie(gap_after_, gap_epoch_) = std::pair(event.version, tap_.epoch());
  if (event.kind == core::CoreEvent::Kind::kGapRepaired) count_repair(event.version);
  for (auto& [id, pin] : pins_) pin.met_gap = true;
  gap_open_[kFirstSection] = event.kind == core::CoreEvent::Kind::kGapOpened;
  gap_open_[kOtherSection] =
      gap_open_[kFirstSection] || event.kind == core::CoreEvent::Kind::kFirstGroupResumed;
  if (event.kind != core::CoreEvent::Kind::kNewLineage) return;
  // A terminal also starts afresh when signed data contradicts itself, which would hide a bug at either end.
  require(std::exchange(settled_lineage_, settled_lineage_ + 1) < tap_.lineage(),
          "the cache was dropped without a new lineage");
}

void Auditor::pinned(core::PinId pin, const core::PinStart& start) { pins_[pin] = {start, floor_, heard_}; }

void Auditor::check(const core::Query& query, const core::CoreAnswer& answer, Time now) {
  const auto found = truth_.find(answer.lineage);
  require(found != truth_.end() && answer.version <= found->second.head() &&
              answer.time == found->second.time(answer.version),
          "P2: version {} of lineage {} was not committed at that time", answer.version, answer.lineage);
  check_shape(query, answer, found->second);
  check_values(query, answer, found->second);
  const Position position{answer.lineage, answer.version};
  if (query.pin) check_pin(pins_.at(*query.pin), answer, found->second, now);
  require(query.pin || position >= floor_, "P3: version {} after version {}", answer.version, floor_.second);
  floor_ = std::max(floor_, position);
  check_age(answer, now);
  answer_times_[position] = now;
  require(answer.lineage >= heard_.first, "P3: an answer from lineage {} after a later one was heard",
          answer.lineage);
  if (!query.pin) {
    check_gap(answer, now);
    check_reloading(answer, found->second);
  }
  settled_lineage_ = answer.lineage;
  count(query, answer);
}

void Auditor::count(const core::Query& query, const core::CoreAnswer& answer) {
  if (gap_open_[kOtherSection]) ++tally_["answers during the other section's gap"];
  if (!query.pin) return;
  constexpr std::array kRoutes{"held pages", "the ring", "history"};
  const std::string name = fmt::format("pinned {} from {}", query.prefix ? "scans" : "answers",
                                       kRoutes.at(static_cast<std::size_t>(answer.route)));
  ++tally_[name];
  if (answer.route == core::Route::kHistory && answer.age > tap_.cycle())
    ++tally_[name + ", in a later cycle"];
  if (pins_.at(*query.pin).met_gap) ++tally_["pinned answers after a gap"];
}

void Auditor::check_memory(std::size_t bytes) const {
  require(bytes <= std::max(settings_.cache_bytes, least_memory()),
          "a cache of {} bytes holds {}, and needs {}", settings_.cache_bytes, bytes, least_memory());
}

void Auditor::check_reloading(const core::CoreAnswer& answer, const Chronicle& chronicle) {
  const Layout layout(*answer.schema);
  GroupSet groups = only(kKeyGroup);
  for (const FieldIndex field : answer.fields) groups |= only(layout.group_of(field));
  while (groups != 0) {
    const GroupIndex group = take_lowest(groups);
    const Version lost = tap_.evidence().last_lost(section_of(group), answer.version);
    // The reports since have all that was ever in a group that was added later.
    if (lost < chronicle.added_at(group)) continue;
    for (std::size_t index = 0; lost != 0 && index < answer.table.rows(); ++index) {
      const auto id =
          answer.table.present(index)
              ? chronicle.id_if_untouched(std::string(answer.table.key(index)), lost, answer.version)
              : std::nullopt;
      require(!id || tap_.evidence().vouches_for(group, *id, lost),
              "P5: group {} of {} was neither repaired, revalidated nor reloaded after version {} was lost",
              group, answer.table.key(index), lost);
    }
    if (lost != 0) ++tally_["groups of answers traced to a reload or a window"];
  }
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

void Auditor::check_age(const core::CoreAnswer& answer, Time now) const {
  const Duration age = now - truth_.at(answer.lineage).made(answer.version);
  // The real cycle may be a fifth shorter than the one that the terminal has heard.
  require(age <= std::clamp<Duration>(2 * (cycle_ - cycle_ / 5), 2 * kMinCycle, kMaxSnapshotAge),
          "P4: an answer {:.3f} s old (said to be {:.3f}), with a cycle of {:.3f} s", seconds(age),
          seconds(answer.age), seconds(cycle_));
  require(age - answer.age <= 2 * settings_.clock_bound,
          "P4: an answer {:.3f} s old is said to be {:.3f} s old", seconds(age), seconds(answer.age));
}

void Auditor::check_gap(const core::CoreAnswer& answer, Time now) const {
  const Layout layout(*answer.schema);
  for (const FieldIndex field : answer.fields)
    require(!gap_open_[section_of(layout.group_of(field))],
            "P5: field {} is served during a gap in its group", field);
  require(!gap_open_[kFirstSection], "P5: an answer during a gap that the terminal announced");
  require(Position(answer.lineage, answer.version) >= heard_,
          "P5: an answer at version {} after report {} was heard", answer.version, heard_.second);
  const Duration silence = now - std::max(tap_.last_news(), heard_again_);
  require(silence <= kLongestUnnoticedSilence, "P5: an answer after {:.3f} s of silence from the reports",
          seconds(silence));
}

}  // namespace kestrel::lab::simulate
