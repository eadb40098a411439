#include "terminal/core/tuner.h"

#include "base/record/limits.h"

namespace kestrel::core {
namespace {

constexpr Duration kLongestDeferral = std::chrono::seconds(6);
constexpr std::size_t kMostEvents = 1000;

std::size_t most_waiting_bytes(std::size_t cache_bytes) {
  return std::max(cache_bytes / 8, 2 * kMaxReportBytes);
}

}  // namespace

Tuner::Tuner(const CoreSettings& settings, const Remembered& remembered, FeedClock& clock,
             TunerListener& listener)
    : cache_bytes_(settings.cache_bytes),
      for_each_(settings.for_each),
      clock_(clock),
      listener_(listener),
      receiver_(settings.feed, settings.root_key, remembered.key_serial),
      lineage_(remembered.lineage),
      sequence_(most_waiting_bytes(cache_bytes_)) {}

void Tuner::resume(Lineage lineage, std::unique_ptr<LocalCache> cache) {
  lineage_ = lineage;
  cache_ = std::move(cache);
  sequence_.resume_after(cache_->head().version);
}

void Tuner::reset(Instant now) {
  const bool had_cache = cache_ != nullptr;
  listener_.on_reset();
  cache_.reset();
  beacon_ = {};
  sequence_ = ReportSequence(most_waiting_bytes(cache_bytes_));
  deferred_.clear();
  deferred_bytes_ = 0;
  at_commit_ = false;
  in_gap_ = false;
  if (had_cache) note(CoreEvent::Kind::kNewLineage, now);
}

void Tuner::start_again(Instant now) {
  ++contradictions_;
  reset(now);
}

void Tuner::receive(ByteView datagram, Instant arrival) {
  const std::optional<wire::Block> block = receiver_.receive(datagram, arrival);
  if (!block) return;
  if (block->label.lineage < lineage_) {
    ++old_lineage_blocks_;
    return;
  }
  if (block->label.lineage > lineage_) {
    reset(arrival);
    lineage_ = block->label.lineage;
    clock_.begin_lineage();
  }
  try {
    take_block(*block);
  } catch (const FormatError&) {
    // The block is signed, so the sender is at fault, and a frame may have been half applied.
    start_again(arrival);
  }
}

void Tuner::take_block(const wire::Block& block) {
  // Silence that has ended is still a gap, and the record of events must show it.
  check_gap(block.arrival);
  for (Reader payload(block.payload); !payload.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(payload);
    // Old versions may name a field whose beacon was lost. They will air again.
    const bool ahead = cache_ && block.label.schema_version > cache_->schema()->version;
    if (frame && !(ahead && std::holds_alternative<wire::HistoryFrame>(*frame)))
      take_frame(*frame, block.arrival);
  }
  check_gap(block.arrival);
}

void Tuner::take_beacon(const wire::BeaconFrame& beacon, Instant arrival) {
  if (!cache_) cache_ = std::make_unique<LocalCache>(beacon.schema, for_each_);
  // A new broadcaster's first beacon has no version. One that comes late on the slower line is out of date.
  if (beacon.version != 0 && beacon.version < beacon_.version) return;
  beacon_ = beacon;
  clock_.observe_air(beacon.latest, arrival, oldest_snapshot(beacon.cycle));
  cache_->hear(beacon);
  sequence_.hear(beacon, arrival);
  listener_.on_beacon(beacon);
  apply_reports(arrival);
}

void Tuner::take_frame(const wire::Frame& frame, Instant arrival) {
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) take_beacon(*beacon, arrival);
  if (!cache_) return;
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
    sequence_.offer(*report, arrival);
    apply_reports(arrival);
  } else if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) {
    cache_->take(*model);
    retry_deferred(arrival, true);
  } else if (const auto* history = std::get_if<wire::HistoryFrame>(&frame)) {
    listener_.on_history(*history);
  } else if (const auto* window = std::get_if<wire::WindowFrame>(&frame)) {
    cache_->take(*window);
  } else if (const auto* page = std::get_if<wire::PageFrame>(&frame)) {
    // During a gap, a page that could only shorten a log is not worth the memory that waiting takes.
    const bool only_refreshes = page->version > cache_->head().version && cache_->holds(*page);
    if (!only_refreshes && !cache_->take(*page)) defer(frame, page->version, arrival);
  } else if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) {
    if (!cache_->take(*rows)) defer(frame, rows->version, arrival);
  }
}

void Tuner::defer(const wire::Frame& frame, Version version, Instant arrival) {
  // A cache that is still filling can spare more.
  const bool cold = cache_->memory_bytes() < cache_bytes_ / 2;
  if (deferred_bytes_ > (cold ? cache_bytes_ / 4 : cache_bytes_ / 64 + kMaxFrameBytes)) return;
  Deferred& deferred = deferred_.emplace_back(Deferred{.version = version, .arrival = arrival});
  wire::write_frame(deferred.frame, frame);
  deferred_bytes_ += deferred.frame.size();
}

void Tuner::retry_deferred(Instant now, bool new_model) {
  std::erase_if(deferred_, [&](Deferred& deferred) {
    const bool expired = now - deferred.arrival > kLongestDeferral;
    if (!expired && !new_model && deferred.version > cache_->head().version) return false;
    if (!expired) {
      Reader in(deferred.frame);
      const wire::Frame frame = wire::read_frame(in).value();
      const auto* page = std::get_if<wire::PageFrame>(&frame);
      if (!(page != nullptr ? cache_->take(*page) : cache_->take(std::get<wire::RowsFrame>(frame)))) {
        // If its version has come, only a model can change anything.
        if (deferred.version <= cache_->head().version) deferred.version = UINT64_MAX;
        return false;
      }
    }
    deferred_bytes_ -= deferred.frame.size();
    return true;
  });
}

void Tuner::apply_reports(Instant now) {
  const Version before = cache_->head().version;
  while (const std::optional<Bytes> bytes = sequence_.next()) {
    Reader in(*bytes);
    Commit commit = read_commit(in);
    if (commit.version != *sequence_.applied() + 1)
      throw FormatError("a report has another version's commit");
    if (commit.schema_version > cache_->schema()->version) break;
    if (commit.version != cache_->head().version + 1) cache_->skip_to(commit.version - 1);

    cache_->apply(std::move(commit));
    sequence_.advance();
    last_report_ = now;
    listener_.on_commit(cache_->head(), !std::exchange(at_commit_, true));
  }
  if (sequence_.skip_lost(now)) {
    if (!std::exchange(in_gap_, true)) note(CoreEvent::Kind::kGapOpened, now);
    cache_->skip_to(*sequence_.applied());
    at_commit_ = false;
    in_gap_ = false;
    note(CoreEvent::Kind::kGapAbandoned, now);
    apply_reports(now);
  }
  if (cache_->head().version != before) retry_deferred(now, false);
}

void Tuner::advance(Instant now, std::size_t other_bytes) {
  receiver_.expire(now);
  if (!cache_) return;
  try {
    check_gap(now);
    if (sequence_.missing()) apply_reports(now);
    fit(now, other_bytes);
  } catch (const FormatError&) {
    start_again(now);
  }
}

void Tuner::fit(Instant now, std::size_t other_bytes) {
  const auto room = [&](std::size_t taken) {
    return cache_bytes_ - std::min(cache_bytes_, other_bytes + taken);
  };
  // Evicting a page that the schedule counts on costs a slow disk's turn, so broken blocks go first.
  receiver_.shed(room(memory_bytes() - receiver_.memory_bytes()), now);
  cache_->fit(room(buffer_bytes()), cache_bytes_);
}

std::size_t Tuner::buffer_bytes() const {
  return receiver_.memory_bytes() + sequence_.memory_bytes() + deferred_bytes_;
}

std::size_t Tuner::memory_bytes() const { return buffer_bytes() + (cache_ ? cache_->memory_bytes() : 0); }

bool Tuner::check_gap(Instant now) {
  const bool gap = sequence_.in_gap(now);
  if (std::exchange(in_gap_, gap) != gap)
    note(gap ? CoreEvent::Kind::kGapOpened : CoreEvent::Kind::kGapRepaired, now);
  return gap;
}

void Tuner::note(CoreEvent::Kind kind, Instant now) {
  if (kind == CoreEvent::Kind::kGapOpened) ++gaps_;
  if (kind == CoreEvent::Kind::kGapAbandoned) ++gaps_abandoned_;
  if (events_.size() == kMostEvents) events_.pop_front();
  // Packets that waited in the socket arrived before the clock that opened the gap.
  last_event_ = std::max(last_event_, now);
  events_.push_back({kind, last_event_, cache_ ? cache_->head().version : 0});
}

std::vector<CoreEvent> Tuner::take_events() {
  std::vector<CoreEvent> events(events_.begin(), events_.end());
  events_.clear();
  return events;
}

}  // namespace kestrel::core
