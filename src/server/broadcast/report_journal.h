// The recent reports as they air, and their places in the streams. Every server keeps one.
#pragma once

#include <deque>
#include <optional>

#include "format/wire/frames.h"

namespace kestrel::broadcast {

class ReportJournal {
 public:
  struct Entry {
    Version version = 0;
    Instant committed;
    BySection<Bytes> records;
    BySection<std::int64_t> starts{};  ///< Counted from the journal's first record ever.
    std::uint64_t logged_before = 0;   ///< The bytes of changes in the log, counted likewise.
  };

  /// Takes the next version's sections, and returns their sizes in the streams. Its changes took `logged`
  /// bytes in the log.
  BySection<std::size_t> add(Version version, const BySection<Bytes>& bodies, Instant now,
                             std::size_t logged = 0);
  /// Drops the reports before `first` that are past their deadline, as far as that leaves `spared` bytes.
  void forget_before(Version first, std::size_t spared, Instant now);

  /// Learns where the sender has put a report, so as to go on with its streams. If it has coded the report
  /// otherwise, those streams cannot be continued.
  void overheard(const wire::ReportFrame& frame, Epoch epoch);
  /// Goes on with the known streams if the reports from `first` on lie in them, and their rows fit a packet.
  /// Otherwise it starts new ones there.
  void choose_streams(Epoch epoch, Version first, std::size_t most_row_bytes);

  [[nodiscard]] const wire::StreamId& stream() const { return stream_.value(); }
  /// Negative for a report from before the streams began.
  [[nodiscard]] std::int64_t offset(const Entry& entry, Section section) const {
    return entry.starts[section] - origins_[section];
  }

  [[nodiscard]] const std::deque<Entry>& entries() const { return entries_; }
  /// The oldest that is kept from this version on, or null.
  [[nodiscard]] const Entry* from(Version version) const;
  /// The bytes of that entry and all later ones.
  [[nodiscard]] std::size_t bytes_from(Version version) const;
  /// What their changes took in the log.
  [[nodiscard]] std::uint64_t logged_from(Version version) const;

 private:
  std::deque<Entry> entries_;
  BySection<std::int64_t> ends_{};
  std::uint64_t logged_ = 0;
  std::optional<wire::StreamId> stream_;
  BySection<std::int64_t> origins_{};
  BySection<bool> placed_{};  ///< Whether each origin is known.
  Epoch epoch_ = 0;           ///< The latest in which the streams are known to have aired.
  std::uint32_t streams_started_ = 0;
};

}  // namespace kestrel::broadcast
