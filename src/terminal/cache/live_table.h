// Gives tracked items what they lack from the live code: from their own rows, or solved from other symbols.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "format/live_code/strand.h"
#include "format/live_code/table.h"
#include "terminal/cache/symbol_queue.h"
#include "terminal/cache/tracked_items.h"

namespace kestrel::core {

/// Symbols wait in a queue, untouched. A wanted record's strand takes its share of a symbol only when that
/// leaves the queue, or when there are enough to solve, and the ring's masks then bring the share forward.
/// Only whole reports can do that, so nothing from before the ring's tail is ever used.
///
/// Any call may throw FormatError.
class LiveTable {
 public:
  /// All must outlive it.
  LiveTable(const Layout& layout, const BySection<ReportRing>& rings, TrackedItems& items)
      : layout_(layout), rings_(rings), items_(items) {}

  void take(const wire::TableFrame& frame);
  void take(const live_code::Symbol& symbol);
  /// For when the live code has left the air.
  void clear();

  /// Stages the copies that it can give. It looks only now and then, unless it has been hurried.
  void supply();
  void hurry() { looked_at_.reset(); }

  /// While this is set, a run of wanted neighbours has the stripes that follow it solved too. Otherwise each
  /// piece of a snapshot's scan would wait as long as the first.
  void set_reading_ahead(bool reads_ahead) { reads_ahead_ = reads_ahead; }
  /// Whether it reads ahead for an item that airs in a frame of rows, which no symbol may be able to give.
  [[nodiscard]] bool wants_row(ItemPlace item) const;
  void keep_row(ItemCopy copy);

  /// Nothing until it has the layout that the latest symbols name.
  [[nodiscard]] const std::optional<live_code::Table>& table() const { return table_; }
  /// Has all of these pages' records solved for too. This and the next need a table.
  void want_pages(std::span<const PageNumber> pages);
  struct PackedPage {
    Version version = 0;
    std::vector<ByteView> records;  ///< By slot. They are good until the next call.
  };
  std::optional<PackedPage> solved_page(PageNumber page);

  /// Until it has a table, it needs the reports of the section of `groups`.
  [[nodiscard]] Section section(GroupSet groups) const {
    return table_ ? table_->section() : section_of(static_cast<GroupIndex>(std::countr_zero(groups)));
  }
  /// It needs its section's whole reports after this version.
  [[nodiscard]] Version oldest() const { return std::min(queue_.oldest(), shares_from_); }
  /// Lets about so many bytes of the oldest symbols go, once the strands have their shares. Returns false if
  /// neither a symbol nor a report is left to free. The items must catch up before the ring is trimmed.
  bool evict(std::size_t bytes);
  /// Drops strands, those with the fewest shares first, until they take at most so many bytes.
  void shrink_strands(std::size_t bytes);

  /// The share of a turn in which some items are expected. Nothing unless the table holds them all.
  [[nodiscard]] std::optional<double> turns_until(std::span<const ItemPlace> items) const;

  [[nodiscard]] std::size_t queue_bytes() const { return queue_.memory_bytes(); }
  [[nodiscard]] std::size_t strand_bytes() const { return strand_bytes_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Wanted {
    live_code::Table::Place place;
    RecordId id = 0;
  };
  struct Solving {
    live_code::Strand strand;
    std::size_t tried_with = 0;  ///< The symbols that it had when they last failed to suffice.
  };
  using Strands = std::map<std::uint32_t, Solving>;

  /// Makes the offered layout the table's, if the symbols name it.
  void adopt_layout();
  [[nodiscard]] const ReportRing& ring() const { return rings_[table_.value().section()]; }
  /// The strand's bytes of a symbol.
  [[nodiscard]] ByteView share_of(const SymbolQueue::Held& symbol, std::uint32_t strand) const;
  [[nodiscard]] std::span<const SymbolQueue::Held> queued_for(std::uint32_t strand) const;
  /// Those that a strand has or could take, up to a version.
  [[nodiscard]] live_code::SymbolSet symbols_for(std::uint32_t strand, Version through) const;

  void drop_before_tail();
  /// Stages the items whose packed records are at hand, and removes them from `wanted`.
  void stage_known(std::vector<Wanted>& wanted);
  /// Has a strand for each of these and for the whole stripes, as far as memory allows, and no other.
  void keep_strands(std::span<const Wanted> wanted);
  /// Gives some strands their shares up to a version that the ring has, and brings them to it.
  void advance(std::span<Strands::value_type* const> strands, Version through);
  void stage_rows();
  void advance_rows(Version through);
  void read_ahead(std::span<const Wanted> wanted);
  /// Those of the pages that are wanted, and those that it reads ahead.
  [[nodiscard]] std::set<std::uint32_t> whole_stripes() const;
  /// Whether it has enough symbols, and more than at its last try.
  bool is_ready(Strands::value_type& entry);
  void look();
  void take_stock();

  const Layout& layout_;
  const BySection<ReportRing>& rings_;
  TrackedItems& items_;
  std::optional<live_code::Table> table_;  ///< That of the queue's symbols.
  std::optional<live_code::Table> offered_;
  SymbolQueue queue_;
  Strands strands_;
  std::set<std::uint32_t> page_stripes_;
  bool reads_ahead_ = false;
  std::pair<std::uint32_t, std::uint32_t> stripes_ahead_;
  std::size_t ahead_for_ = 0;           ///< They are kept for this many more symbols.
  std::map<ItemPlace, ItemCopy> rows_;  ///< Those read ahead. They count as the strands' shares do.
  std::size_t row_bytes_ = 0;
  std::size_t most_strands_ = SIZE_MAX;
  std::size_t strand_bytes_ = 0;
  Version shares_from_ = UINT64_MAX;
  std::optional<Version> looked_at_;
};

}  // namespace kestrel::core
