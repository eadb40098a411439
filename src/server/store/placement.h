// Finds a slot for each new key, splits and merges pages, and puts their slots back in key order.
#pragma once

#include <bitset>
#include <functional>
#include <map>

#include "server/store/effort.h"
#include "server/store/store.h"

namespace kestrel::store {

/// Serves for one version. The result depends only on the store, the keys and the largest report.
class Placement {
 public:
  /// `latest_row` gives a stored record as this version leaves it, should it have to move.
  Placement(const Store& store, std::size_t largest_report, const Effort& effort,
            std::function<Row(RecordId)> latest_row);

  void delist(RecordId id);
  void list(Row row);
  /// Everything but the edits. Throws InputError if the page numbers run out.
  Changes finish();
  [[nodiscard]] const Effort& effort() const { return effort_; }

 private:
  struct PagePlan {
    const Page* stored = nullptr;
    PageNumber number = 0;
    KeyRange range;
    std::bitset<kSlotsPerPage> staying;
    std::vector<Row> arrivals;
    PagePlan* merged_into = nullptr;

    [[nodiscard]] std::size_t record_count() const { return staying.count() + arrivals.size(); }
  };

  PagePlan& plan_for(PageNumber number);
  /// Takes the record out of its slot, to be listed again.
  Row lift(PagePlan& page, std::size_t slot);
  void evict(PagePlan& page, std::size_t slot);
  void move_all(PagePlan& from, PagePlan& to);

  void sort_one_page();
  /// Lists the page's records afresh, so that its slots follow its keys and need no order spelled out on air.
  void sort_if_worthwhile(PagePlan& page);

  void merge_sparse_pages();
  void merge_with_neighbours(PageNumber number, std::size_t most_records);
  bool try_merge(PagePlan& lower, PagePlan& upper, std::size_t most_records);

  [[nodiscard]] static bool is_filling_upwards(const PagePlan& page);
  void split(PagePlan& page, bool ascending);
  void open_page(KeyRange range, std::span<Row> rows);
  void settle(PagePlan& page);

  const Store& store_;
  Effort effort_;
  std::function<Row(RecordId)> latest_row_;
  std::size_t most_split_bytes_;   ///< Of the records that one split moves.
  std::size_t most_merged_bytes_;  ///< Of those that all of the version's merges move.
  std::size_t most_sorted_bytes_;  ///< Likewise for sorting.
  std::map<PageNumber, PagePlan> pages_;
  std::size_t merged_bytes_ = 0;
  std::size_t sorted_bytes_ = 0;
  PageNumber next_unused_ = 0;
  Changes changes_;
};

}  // namespace kestrel::store
