#include "format/repair/report_stream.h"

#include "base/record/limits.h"
#include "format/repair/replay_wait.h"
#include "format/repair/stream_decoder.h"
#include "format/repair/stream_record.h"

namespace kestrel::repair {
namespace {

using namespace std::chrono_literals;

/// A replay is promised for as long as the monitors are deaf, but this receiver may have had a fade of its
/// own.
constexpr Duration kLongestWaitForReplay = kOnAirDeadline + 2s;
/// Reports that come without a loss for this long show that a replay would have got through.
constexpr Duration kLeastCalm = 1s;

}  // namespace

ReportStream::ReportStream() = default;
ReportStream::ReportStream(ReportStream&&) noexcept = default;
ReportStream& ReportStream::operator=(ReportStream&&) noexcept = default;
ReportStream::~ReportStream() = default;

/// The whole reports so far keep their positions, just below the new stream.
void ReportStream::change_stream(const wire::ReportFrame& frame) {
  Version last = kept_.empty() ? taken_ : kept_.back().version;
  while (const std::optional<StreamRecord> whole = decoder_ ? record_at_cursor() : std::nullopt) {
    if (whole->version > last) last = kept_.emplace_back(*whole).version;
    cursor_ += whole->size;
  }
  auto decoder = std::make_unique<StreamDecoder>(frame.stream.row_bytes, cursor_);
  if (decoder_) decoder->copy_before(cursor_, *decoder_);
  decoder_ = std::move(decoder);
  id_ = frame.stream;
  window_ = short_window_ = {};
  summed_ = 0;
  forget_starts();
  newest_ = {};
  damaged_ = false;
  // Otherwise the reports that this receiver lacks may still be at the new stream's start.
  resumed_at_ = last == 0 ? frame.version : 0;
  if (last == 0 || frame.version <= last + 1) cursor_ = decoder_->buffer().position_of(frame.offset);
}

void ReportStream::take(const wire::ReportFrame& frame, Epoch epoch, Instant arrival) {
  if (!decoder_ && frame.at != 0) return;
  if (!decoder_ || (frame.stream != id_ && std::pair(epoch, frame.stream) > std::pair(epoch_, id_)))
    change_stream(frame);
  if (frame.stream != id_) return;
  epoch_ = std::max(epoch_, epoch);
  const Position start = decoder_->buffer().position_of(frame.offset);
  decoder_->write(start + frame.at, frame.bytes);
  const Start heard{start, frame.size, arrival, arrival};
  if (start > cursor_) {
    const auto [noted, is_new] = starts_.try_emplace(frame.version, heard);
    if (is_new && !starts_.contains(frame.version - 1)) {
      earlier_calm_ = calm();
      last_loss_ = arrival;
    }
    if (!noted->second.held) {
      noted->second.held = arrival;
      dropped_bytes_ -= noted->second.size;
    }
  }
  if (newest_.size == 0 || start > newest_.position) newest_ = heard;
  if (start == cursor_) advanced_ = arrival;
}

void ReportStream::take(const wire::StreamId& id, wire::StreamOffset offset, ByteView bytes) {
  if (decoder_ && id == id_) decoder_->write(buffer().position_of(offset), bytes);
}

void ReportStream::take(const wire::StreamId& id, const wire::RepairWindow& window, bool is_short) {
  if (!decoder_ || id != id_) return;
  if (is_short) {
    short_window_ = window;
    return;
  }
  // The new window may have rows that are still on their way, so this goes by the last. A late frame from a
  // slower line has an older one, which says nothing of the newest holes.
  const bool is_settled = window_.end == summed_ && !decoder_->needs(window_) && !lacks(id, 0, summed_);
  // Equations about rows that have left the window unsolved would pile up.
  const std::uint64_t window_bytes = window.end - window.first_row * id_.row_bytes;
  if (is_settled || decoder_->equation_bytes() > 3 * window_bytes + kMaxFrameBytes)
    decoder_->forget_equations();
  decoder_->forget_equations_before(std::min(cursor_, window_start()));
  window_ = window;
  if (short_window_.end < window.end) short_window_ = {};
  summed_ = std::max(summed_, window.end);
}

void ReportStream::take(const wire::StreamId& id, const RowSum& sum, ByteView packet) {
  if (decoder_ && id == id_) decoder_->add(sum, packet);
}

bool ReportStream::wants_repair() const {
  return decoder_ && (decoder_->needs(window_) || decoder_->needs(short_window_));
}

bool ReportStream::lacks(const wire::StreamId& id, wire::StreamOffset from, wire::StreamOffset to) const {
  if (!decoder_ || id != id_) return false;
  return decoder_->first_missing(std::max(buffer().position_of(from), cursor_)) < buffer().position_of(to);
}

bool ReportStream::has_all_through(Version version) const try {
  constexpr std::size_t kMostHeadBytes = kLeastRecordBytes + sizeof(Version);
  if (version <= (kept_.empty() ? taken_ : kept_.back().version)) return true;
  if (!decoder_) return false;
  const Position end = decoder_->first_missing(cursor_);
  // Reports that repair has brought have no start of their own.
  const auto later = starts_.upper_bound(version);
  Position at = later == starts_.begin() ? cursor_ : std::max(cursor_, std::prev(later)->second.position);
  for (Bytes scratch; at + Position{kLeastRecordBytes} <= end;) {
    const auto size = Reader(buffer().read(at, sizeof(RecordSize), scratch)).fixed<RecordSize>();
    if (size < kLeastRecordBytes || at + size > end) return false;
    if (open_record(buffer().read(at, std::min<std::size_t>(size, kMostHeadBytes), scratch)).first >= version)
      return true;
    at += size;
  }
  return false;
} catch (const FormatError&) {
  return false;
}

std::optional<StreamRecord> ReportStream::waiting(Version version) const {
  const auto start = starts_.find(version);
  if (start == starts_.end()) return std::nullopt;
  const StreamRecord record{version, start->second.position, start->second.size};
  if (record.size < kLeastRecordBytes ||
      decoder_->first_missing(record.position) < record.position + record.size)
    return std::nullopt;
  return record;
}

std::optional<std::size_t> ReportStream::packets_lacking() const {
  if (!wants_repair()) return 0;
  if (!repairable()) return std::nullopt;
  // Each packet bears on one class, and the last hole waits for its class's turn.
  return decoder_->packets_lacking(cursor_, decoder_->buffer().position_of(window_.end)) + window_.classes;
}

std::optional<StreamRecord> ReportStream::record_at_cursor() {
  if (checked_ && checked_->position == cursor_) return checked_;
  const auto present = static_cast<std::size_t>(decoder_->first_missing(cursor_) - cursor_);
  if (damaged_ || present < kLeastRecordBytes) return std::nullopt;
  Bytes scratch;
  const auto size = Reader(decoder_->buffer().read(cursor_, sizeof(RecordSize), scratch)).fixed<RecordSize>();
  damaged_ = size < kLeastRecordBytes || size > kMaxSectionBytes;
  if (damaged_ || size > present) return std::nullopt;
  const ByteView record = decoder_->buffer().read(cursor_, size, scratch);
  damaged_ = !is_intact(record);
  if (damaged_) return std::nullopt;
  return checked_ = StreamRecord{open_record(record).first, cursor_, size};
}

std::optional<StreamRecord> ReportStream::next() {
  if (!kept_.empty()) return kept_.front();
  if (!decoder_) return std::nullopt;
  std::optional<StreamRecord> record = record_at_cursor();
  for (; record && record->version <= taken_; record = record_at_cursor()) cursor_ += record->size;
  return record;
}

void ReportStream::advance(const StreamRecord& record, Instant now) {
  if (taken_ == 0) began_ = now;
  taken_ = record.version;
  if (kept_.empty()) {
    cursor_ = record.position + record.size;
  } else {
    kept_.pop_front();
  }
  advanced_ = now;
  earlier_calm_ = {};
}

bool ReportStream::repairable() const {
  if (damaged_ || !wants_repair()) return false;
  return decoder_->may_solve(decoder_->first_missing(cursor_),
                             decoder_->needs(window_) ? window_ : short_window_);
}

/// Each skip costs a terminal a pass over all that it holds, and the reports between two are of no use to it.
void ReportStream::pass_hopeless_holes(Instant now) {
  for (const auto& [version, start] : starts_) {
    if (start.position <= decoder_->first_missing(cursor_)) continue;
    if (now - start.heard <= kWaitForLateReport || repairable()) return;
    cursor_ = start.position;
    resumed_at_ = version;
  }
}

Duration ReportStream::calm() const {
  const Duration spell = newest_.heard - std::max(last_loss_, advanced_);
  return spell >= kLeastCalm ? earlier_calm_ + spell : earlier_calm_;
}

void ReportStream::forget_passed_starts() {
  for (; !starts_.empty() && starts_.begin()->second.position <= cursor_; starts_.erase(starts_.begin())) {
    if (!starts_.begin()->second.held) dropped_bytes_ -= starts_.begin()->second.size;
  }
}

void ReportStream::forget_starts() {
  starts_.clear();
  dropped_bytes_ = 0;
}

bool ReportStream::is_refilling(Instant now) const {
  return awaited() <= dropped_through_ && now - advanced_ <= kWaitForLateReport;
}

// What a replay has just brought is held last, so that a loss in it does not undo it.
std::optional<std::pair<Instant, Version>> ReportStream::longest_held() const {
  std::optional<std::pair<Instant, Version>> longest;
  for (const auto& [version, start] : starts_) {
    if (!start.held || start.position <= cursor_ || version == starts_.rbegin()->first) continue;
    if (!longest || *start.held < longest->first) longest = {*start.held, version};
  }
  return longest;
}

void ReportStream::drop(Version version) {
  Start& start = starts_.at(version);
  start.held.reset();
  checked_.reset();
  dropped_bytes_ += start.size;
  dropped_through_ = std::max(dropped_through_, version);
  decoder_->forget(start.position, start.position + start.size);
}

bool ReportStream::give_up(const Patience& patience, Instant now) {
  forget_passed_starts();
  // A whole report that has not been taken waits for the other section's, or for a schema.
  if (starts_.empty() || (next() && !patience.out_of_memory)) return false;
  const Instant noticed = starts_.begin()->second.heard;
  const Duration waited = now - std::max(noticed, advanced_);
  const Duration followed = taken_ == 0 ? Duration() : advanced_ - began_;
  // The servers promise a replay late where they count on repair, whose window a new listener lacks.
  const bool may_be_helped = followed >= patience.least_to_lose
                                 ? repairable()
                                 : taken_ > 0 && patience.last_beacon - noticed <= kUnheardForTooLong;
  // A replay cannot get through a deep fade either, so that wait runs only as fast as reports are heard.
  const Version sent = starts_.rbegin()->first - starts_.begin()->first + 1;
  const double share_heard = static_cast<double>(starts_.size()) / static_cast<double>(sent);
  const Duration for_replay = calm() <= kLongestWaitForReplay ? kLongestWaitInLoss : kLongestWaitForReplay;
  const bool hopeful = now - noticed <= kWaitForLateReport || is_refilling(now) ||
                       (may_be_helped && waited <= patience.for_repair) ||
                       (patience.replay_pending && waited * share_heard <= for_replay);
  if (hopeful && !patience.out_of_memory) return false;
  // In heavy loss the equations may need longer than the reports can wait, and would then never be enough.
  if (patience.out_of_memory && decoder_->equation_bytes() > waiting_bytes() / 3)
    decoder_->forget_equations();
  const auto resumes =
      std::ranges::find_if(starts_, [](const auto& each) { return each.second.held.has_value(); });
  cursor_ = resumes->second.position;
  resumed_at_ = resumes->first;
  given_up_at_ = now;
  damaged_ = false;
  if (!patience.replay_pending) pass_hopeless_holes(now);
  forget_passed_starts();
  return true;
}

void ReportStream::excuse(Duration silence) {
  for (auto& [version, start] : starts_) start.heard += silence;
  advanced_ += silence;
  began_ += silence;
  last_loss_ += silence;
  newest_.heard += silence;
}

void ReportStream::pass_newest(Instant now) {
  if (newest_bytes() == 0) return;
  decoder_->forget_equations();
  forget_starts();
  cursor_ = newest_.position + newest_.size;
  given_up_at_ = now;
  damaged_ = false;
}

ByteView ReportStream::body(const StreamRecord& record, Bytes& scratch) const {
  return open_record(decoder_->buffer().read(record.position, record.size, scratch)).second;
}

const StreamBuffer& ReportStream::buffer() const { return decoder_->buffer(); }

Position ReportStream::window_start() const {
  return decoder_ ? decoder_->buffer().row_start(window_.first_row) : cursor_;
}

std::size_t ReportStream::waiting_bytes() const {
  if (starts_.empty()) return 0;
  const Position first = std::max(starts_.begin()->second.position, cursor_);
  const Position span = starts_.rbegin()->second.position - first;
  return static_cast<std::size_t>(std::max<Position>(span - static_cast<Position>(dropped_bytes_), 0));
}

void ReportStream::discard_before(Position position) {
  if (decoder_) decoder_->discard_before(position);
}

std::size_t ReportStream::memory_bytes() const {
  constexpr std::size_t kBytesPerStart = 80;
  return (decoder_ ? decoder_->memory_bytes() : 0) + starts_.size() * kBytesPerStart;
}

}  // namespace kestrel::repair
