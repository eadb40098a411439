// What a terminal's channels share: one clock, one lineage, one schema and one record of gaps.
#pragma once

#include "format/wire/frames.h"
#include "terminal/reception/followed_lineage.h"
#include "terminal/reception/gap_record.h"
#include "terminal/reception/terminal_clock.h"

namespace kestrel::core {

/// What every channel must hear at once, whichever of them brought the news.
class FeedListener {
 public:
  virtual ~FeedListener() = default;
  /// Every cache must be dropped.
  virtual void on_reset() = 0;
  /// The terminal has moved to a later lineage, which may yet inherit the caches.
  virtual void on_new_lineage() = 0;
  /// Throws FormatError unless it only adds to the one before.
  virtual void on_schema(const Schema& schema) = 0;
};

class FollowedFeed {
 public:
  /// `wall` is the wall clock at `now`.
  FollowedFeed(CoreSettings settings, const Remembered& remembered, Instant now, FeedTime wall,
               FeedListener& listener);

  /// Says whether the terminal follows the lineage that `source` is a place in, and moves to it if it is a
  /// later one. Call before taking anything from there.
  bool follow(Lineage origin, const Ancestor& source, Instant now);
  /// Call with those that each beacon of the present lineage names. Caches in doubt are all kept, or all
  /// dropped.
  void take_ancestors(const std::vector<Ancestor>& ancestors, Instant now);
  /// Ignores one that is not later than its own. Throws FormatError.
  void take_schema(Schema schema);
  /// Adds to `parts` if the schema lacks these words, and returns whether that completes them. Throws
  /// FormatError.
  bool take_words(const wire::WordsFrame& frame, std::map<FieldIndex, wire::PartCollector>& parts);
  /// Drops everything, for when what is held turns out not to be consistent.
  void start_again(Instant now);

  [[nodiscard]] const CoreSettings& settings() const { return settings_; }
  [[nodiscard]] Instant started() const { return started_; }
  [[nodiscard]] TerminalClock& clock() { return clock_; }
  [[nodiscard]] const TerminalClock& clock() const { return clock_; }
  [[nodiscard]] const FollowedLineage& lineage() const { return lineage_; }
  /// The last version that the present lineage has inherited, or zero.
  [[nodiscard]] Version last_inherited() const { return last_inherited_; }
  /// The newest that any channel or a saved cache has brought. Null until then.
  [[nodiscard]] const std::shared_ptr<const Schema>& schema() const { return schema_; }
  /// The routes under one version of the schema.
  [[nodiscard]] std::shared_ptr<const KeyRouter> router(std::uint32_t schema_version) const;
  [[nodiscard]] GapRecord& gaps() { return gaps_; }
  [[nodiscard]] const GapRecord& gaps() const { return gaps_; }
  [[nodiscard]] std::uint64_t contradictions() const { return contradictions_; }

 private:
  void reset(Instant now);
  /// Forgets the caches and the times of the lineages before.
  void begin_afresh(Instant now);

  CoreSettings settings_;
  Instant started_;
  FeedListener& listener_;
  TerminalClock clock_;
  FollowedLineage lineage_;
  Version last_inherited_ = 0;
  std::shared_ptr<const Schema> schema_;
  mutable std::map<std::uint32_t, std::shared_ptr<const KeyRouter>> routers_;  ///< From that schema.
  GapRecord gaps_;
  std::uint64_t contradictions_ = 0;
};

}  // namespace kestrel::core
