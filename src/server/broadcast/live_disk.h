// The disk of the live code: its symbols in their order, and the records that its table cannot hold.
#pragma once

#include <deque>
#include <set>

#include "server/broadcast/frame_work.h"
#include "server/broadcast/page_frames.h"
#include "server/broadcast/symbol_frames.h"

namespace kestrel::broadcast {

/// A turn has a step for each symbol. A round is one symbol of every stripe, so a burst of loss takes little
/// from any one. Each stripe starts at another symbol, which spreads the work of making parity.
///
/// A record that does not fit its cells, or whose slot the table lacks, has spilled. It airs as a row.
class LiveDisk {
 public:
  /// The first two must outlive it.
  LiveDisk(const store::Store& store, const Models& models, TablePointer table);

  [[nodiscard]] const live_code::Table& table() const { return *table_; }
  [[nodiscard]] std::uint32_t steps() const { return table_->stripes() * table_->shape().symbols(); }
  /// A turn is this many times as long as a terminal needs to listen.
  [[nodiscard]] double stretch() const;
  /// The air that a terminal needs to hear.
  [[nodiscard]] double bytes() const;
  /// As of their last airing.
  [[nodiscard]] std::size_t spilled_records() const;

  /// Call once the store has the changes.
  void committed(const Changes& changes);
  /// Call with the rows that this disk gave, or that another server's did.
  void note(const wire::RowsFrame& frame);

  /// How many steps take about so many bytes. It is at least one.
  [[nodiscard]] std::uint32_t steps_in(double bytes) const;
  /// The frames of some steps of one turn. `air` is the disk's bytes a second.
  FrameWork take(std::uint32_t first, std::uint32_t count, double air, std::size_t frame_bytes, Instant now);

 private:
  struct HeldParity {
    std::shared_ptr<ParityBatch> batch;
    std::optional<Instant> begun;
  };

  [[nodiscard]] double symbol_bytes() const;
  [[nodiscard]] bool fits(RecordId id) const;
  std::shared_ptr<ParityBatch> parity_for(std::uint32_t stripe, live_code::SymbolIndex symbol, double air,
                                          Instant now);
  /// The spilled records that are due with some steps, in order.
  std::vector<RecordId> spills_among(std::uint32_t first, std::uint32_t end);
  void add_spills(PageNumber number, std::vector<RecordId>& ids);

  const store::Store& store_;
  const Models& models_;
  TablePointer table_;
  std::vector<HeldParity> parity_;  ///< By stripe.
  /// These show what had spilled from the start, which terminals may solve for before its row has aired.
  std::deque<std::shared_ptr<ParityBatch>> first_batches_;
  std::set<RecordId> misfits_;
  std::vector<std::uint16_t> spills_by_page_;
  std::uint32_t next_step_ = 0;
  PageNumber next_spills_ = 0;
};

}  // namespace kestrel::broadcast
