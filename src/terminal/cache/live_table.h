// Gives tracked items what they lack from the live code: from their own rows, or solved from other symbols.
#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "format/live_code/strand.h"
#include "format/live_code/table.h"
#include "terminal/cache/read_ahead.h"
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

  /// Collects the start of a scan's range too, as far as memory allows. It needs a table.
  void read_ahead(const KeyRange& range, ReadAhead::Reach reach, const PageCache& pages);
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
  /// Drops strands until they take at most so many bytes: those read ahead, those of pages, and then those
  /// with the fewest shares.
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
    Solving(live_code::StripeShape shape, std::size_t record_bytes) : strand(shape, record_bytes) {}

    live_code::Strand strand;
    bool is_awaited = false;     ///< By a read.
    std::size_t tried_with = 0;  ///< The symbols that it had when they last failed to suffice.
  };
  using Strands = std::map<std::uint32_t, Solving>;

  /// Makes the offered layout the table's, if the symbols name it.
  void adopt_layout();
  [[nodiscard]] const ReportRing& ring() const { return rings_[table_.value().section()]; }
  /// The strand's bytes of a symbol.
  [[nodiscard]] ByteView share_of(const live_code::Symbol& symbol, std::uint32_t strand) const;
  [[nodiscard]] std::uint32_t stripe_of(std::uint32_t strand) const {
    return strand / table_.value().records_in_row();
  }
  [[nodiscard]] std::ranges::subrange<Strands::iterator> strands_of(std::uint32_t stripe);
  /// Those that a strand has or could take.
  [[nodiscard]] live_code::SymbolSet symbols_for(std::uint32_t strand) const;

  void drop_before_tail();
  /// Stages the items whose packed records are at hand, and removes them from `wanted`.
  void stage_known(std::vector<Wanted>& wanted);
  /// Has a strand for each of these and for the whole stripes, as far as memory allows, and no other.
  void keep_strands(std::span<const Wanted> wanted);
  /// Brings some strands' earlier shares to a version that the ring has.
  void advance(std::span<Strands::value_type* const> strands, Version through);
  void stage_rows();
  void advance_rows(Version through);
  /// Whether it has enough symbols, and more than at its last try.
  bool is_ready(Strands::value_type& entry);
  /// The wanted strands that are ready, and a few of the others.
  std::vector<Strands::value_type*> ready_strands(std::span<const Wanted> wanted);
  void solve(std::span<Strands::value_type* const> strands);
  void look();
  /// Gives the strands their shares of the queue's first symbol, and lets it go.
  void retire_symbol();
  void forget_table();
  void take_stock();

  const Layout& layout_;
  const BySection<ReportRing>& rings_;
  TrackedItems& items_;
  std::optional<live_code::Table> table_;  ///< That of the queue's symbols.
  std::optional<live_code::Table> offered_;
  SymbolQueue queue_;
  Strands strands_;
  std::set<std::uint32_t> page_stripes_;
  ReadAhead ahead_;
  std::map<ItemPlace, ItemCopy> rows_;  ///< Those read ahead. They count as the strands' shares do.
  std::size_t row_bytes_ = 0;
  // While memory is short, no strand is added to so many. The second is for those that a read waits for.
  std::size_t most_strands_ = SIZE_MAX;
  std::size_t most_awaited_ = SIZE_MAX;
  std::size_t strand_bytes_ = 0;
  Version shares_from_ = UINT64_MAX;
  std::size_t unpatched_shares_ = 0;  ///< Each keeps a version of its own.
  std::optional<Version> looked_at_;
  std::size_t symbols_since_look_ = 0;
  bool has_solved_ = false;  ///< At the last look, which may have left other strands that are ready.
};

}  // namespace kestrel::core
