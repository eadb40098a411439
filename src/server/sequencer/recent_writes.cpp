#include "server/sequencer/recent_writes.h"

#include <algorithm>

#include "server/sequencer/footprint.h"

namespace kestrel::sequencer {
namespace {

std::uint64_t key_of(std::uint64_t publisher_hash, const CommandView& command) {
  return command.key_hash + 2 * publisher_hash;
}

}  // namespace

bool RecentWrites::Sending::may_follow(OriginId origin, const Moment& since) const {
  if (connection.first == origin) return received > since.at_origin;
  return !since.earliest || latest > *since.earliest;
}

bool RecentWrites::Sending::rivals(const Waiting& batch, const Moment& since) const {
  const std::optional<Opening>& opening = batch.submission.batch->opening;
  if (opening && connection.first == batch.submission.origin && accepted < opening->accepted &&
      received <= opening->likely_open)
    return false;
  return latest != Instant::min() && connection != batch.submission.connection() &&
         may_follow(batch.submission.origin, since);
}

void RecentWrites::LatestTwo::add(const Sending& sending) {
  Sending& replaced = sendings[sending.connection == sendings[0].connection ? 0 : 1];
  if (sending.latest >= replaced.latest) replaced = sending;
  if (sendings[1].latest > sendings[0].latest) std::swap(sendings[0], sendings[1]);
}

void RecentWrites::begin_version() {
  for (const auto& [ticket, batch] : chosen_) {
    if (batch->stage == Stage::kChosen) batch->stage = Stage::kDropped;
  }
  chosen_.clear();
}

[[gnu::flatten]] void RecentWrites::chosen(const Waiting& batch, bool is_closed) {
  const Submission& submission = batch.submission;
  const Batch& written = *submission.batch;
  if (!has_writes(written)) return;

  std::deque<NotedBatch>& of_origin = batches_[submission.origin];
  const Sending sending{submission.connection(), written.received, batch.latest,
                        is_closed && written.opening ? written.opening->accepted : Instant::max()};
  const Sending earlier = of_origin.empty() ? sending : of_origin.back().bound;
  const Sending bound{sending.connection, std::max(earlier.received, sending.received),
                      std::max(earlier.latest, sending.latest)};
  NotedBatch& noted = of_origin.emplace_back(NotedBatch{.sending = sending,
                                                        .bound = bound,
                                                        .ticket = submission.ticket,
                                                        .first = next_,
                                                        .forgotten = &forgotten_[written.publisher]});
  chosen_[{submission.origin, submission.ticket}] = &noted;

  newest_.resize(kBuckets);
  writes_.reserve(kWrites);
  const std::uint64_t publisher = quick_hash(written.publisher);
  // Every version waits for this, so the misses of the buckets overlap, in a pass of their own.
  for (const CommandView command : written.commands)
    __builtin_prefetch(&newest_[key_of(publisher, command) % kBuckets]);
  Place next = next_;
  for_each_write(written, [&](const CommandView& command) {
    constexpr Place kAhead = 32;
    if (next <= kWrites) writes_.emplace_back();
    __builtin_prefetch(writes_.data() + (next + kAhead) % kWrites, 1);
    const std::uint64_t key = key_of(publisher, command);
    at(next) = {key, command.written, &noted, std::exchange(newest_[key % kBuckets], next)};
    ++next;
  });
  next_ = next;
  noted.end = next_;
  if (next_ - oldest_ > kWrites) forget_before(next_ - kWrites);
}

void RecentWrites::committed(const Waiting& batch) {
  const auto noted = chosen_.find({batch.submission.origin, batch.submission.ticket});
  if (noted != chosen_.end()) noted->second->stage = Stage::kCommitted;
}

void RecentWrites::forget_before(Place place) {
  for (auto& [origin, batches] : batches_) {
    for (; !batches.empty() && batches.front().first < place; batches.pop_front()) {
      const NotedBatch& old = batches.front();
      if (old.stage != Stage::kDropped) old.forgotten->add(old.sending);
      if (const auto noted = chosen_.find({origin, old.ticket});
          noted != chosen_.end() && noted->second == &old)
        chosen_.erase(noted);
      oldest_ = std::max(oldest_, old.end);
    }
  }
  std::erase_if(batches_, [](const auto& of_origin) { return of_origin.second.empty(); });
}

RecentWrites::Place RecentWrites::first_rival(const Waiting& batch, const Moment& since,
                                              const auto& is_rival) const {
  const auto publisher = forgotten_.find(batch.submission.batch->publisher);
  if (publisher == forgotten_.end()) return next_;
  // To look at more batches than it has keys would take longer than to look those up.
  std::size_t looks = batch.submission.batch->commands.size();
  Place first = next_;
  for (const auto& [origin, batches] : batches_) {
    const auto is_earlier = [&](const NotedBatch& noted) {
      return !noted.bound.may_follow(batch.submission.origin, since);
    };
    if (is_earlier(batches.back())) continue;
    auto noted = std::ranges::partition_point(batches, is_earlier);
    for (;
         noted != batches.end() && looks > 0 && !(noted->forgotten == &publisher->second && is_rival(*noted));
         --looks)
      ++noted;
    if (noted != batches.end()) first = std::min(first, noted->first);
  }
  return first;
}

void RecentWrites::prefetch_chains(const Batch& batch, Place first) {
  constexpr std::size_t kFewestCommands = 8;
  constexpr int kLinksFollowed = 3;
  if (batch.commands.size() < kFewestCommands) return;
  const std::uint64_t publisher = quick_hash(batch.publisher);
  std::vector<Place> links;
  links.reserve(batch.commands.size());
  for (const CommandView command : batch.commands)
    links.push_back(newest_[key_of(publisher, command) % kBuckets]);
  for (int depth = 0; depth < kLinksFollowed; ++depth) {
    std::size_t kept = 0;
    for (const Place link : links) {
      links[kept] = link;
      kept += static_cast<std::size_t>(link >= first);
    }
    links.resize(kept);
    for (const Place link : links) __builtin_prefetch(&at(link));
    for (Place& link : links) link = at(link).before;
  }
}

bool RecentWrites::any_write_of(std::uint64_t key, Place first, const auto& is_rival) {
  constexpr std::size_t kMostCompared = 16;
  std::array<const Write*, kMostCompared> later;  // NOLINT(*-member-init): only `compared` are read
  std::size_t compared = 0;
  for (Place* link = &newest_[key % kBuckets]; *link >= first;) {
    Write& write = at(*link);
    if (write.key == key && is_rival(write)) return true;
    // A write that its connection has since repeated leaves the chain, or a busy key's would be walked whole
    // for each of its batches. The repeat stands for it, even if that never commits.
    const auto seen = std::span(later).first(compared);
    const auto repeat = std::ranges::find_if(seen, [&](const Write* other) {
      return other->key == write.key && other->fields == write.fields &&
             other->batch->sending.connection == write.batch->sending.connection;
    });
    if (repeat != seen.end() && write.batch->stage != Stage::kDropped)
      (*repeat)->batch->stage = Stage::kCommitted;
    if (repeat != seen.end() || write.batch->stage == Stage::kDropped) {
      *link = write.before;
    } else {
      if (compared < kMostCompared) later[compared++] = &write;
      link = &write.before;
    }
  }
  return false;
}

bool RecentWrites::written_after(const Waiting& batch, const Moment& since, Stage least) {
  const auto is_rival = [&](const NotedBatch& noted) {
    return noted.stage >= least && noted.sending.rivals(batch, since);
  };
  const Place first = first_rival(batch, since, is_rival);
  if (first == next_) return false;
  prefetch_chains(*batch.submission.batch, first);
  const std::uint64_t publisher = quick_hash(batch.submission.batch->publisher);
  return any_write(*batch.submission.batch, [&](const CommandView& command) {
    return any_write_of(key_of(publisher, command), first, [&](const Write& write) {
      return (write.fields & command.written) != 0 && is_rival(*write.batch);
    });
  });
}

bool RecentWrites::forgotten_after(const Waiting& batch, const Moment& since) const {
  const auto latest = forgotten_.find(batch.submission.batch->publisher);
  return latest != forgotten_.end() &&
         std::ranges::any_of(latest->second.sendings,
                             [&](const Sending& sending) { return sending.rivals(batch, since); });
}

}  // namespace kestrel::sequencer
