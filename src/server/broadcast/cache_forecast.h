// Works out which pages a terminal's cache holds, by the same accounting that terminals use.
#pragma once

#include <deque>

#include "format/page_logs/cache_contract.h"
#include "server/broadcast/meter.h"
#include "server/broadcast/models.h"
#include "server/broadcast/periods.h"

namespace kestrel::broadcast {

class CacheForecast {
 public:
  explicit CacheForecast(const store::Store& store, const Models& models) : store_(store), models_(models) {}
  CacheForecast(const CacheForecast&) = delete;
  CacheForecast& operator=(const CacheForecast&) = delete;
  ~CacheForecast() = default;

  void committed(const Changes& changes);
  /// A terminal replaces a page, and drops its log, each time that it airs.
  void aired(GroupIndex group, PageNumber page, std::size_t coded);

  /// `room` is what a terminal has for pages and their logs. `unpaged` groups air as rows, so none is kept.
  /// A page counts as kept only once terminals have had room for it for `settle`, and so have heard it.
  void update(Instant now, double room, GroupSet unpaged, Duration settle);

  [[nodiscard]] const std::vector<GroupIndex>& keep_order() const { return order_; }
  /// Terminals keep a group's pages below this.
  [[nodiscard]] PageNumber kept_end(GroupIndex group) const { return groups_[group].kept_end; }
  [[nodiscard]] const DiskLoads& loads() const { return loads_; }
  [[nodiscard]] double total_bytes() const;
  [[nodiscard]] double group_bytes(GroupIndex group) const { return groups_[group].bytes; }
  /// What a terminal has in the edits that it has not yet settled, at their most.
  [[nodiscard]] double recent_bytes(std::size_t cache_bytes) const;

 private:
  struct PageLoad {
    std::uint32_t coded = 0;  ///< Zero until it has aired.
    std::uint32_t heap = 0;
  };
  struct Group {
    std::vector<PageLoad> pages;
    Meter log_meter{std::chrono::seconds(5)};
    double bytes = 0;
    PageNumber kept_end = 0;
  };
  /// A place in the keep order: a group's rank, then a page.
  using Boundary = std::pair<std::size_t, PageNumber>;

  void match_store();
  void settle(GroupIndex group);
  [[nodiscard]] double coded_bytes(GroupIndex group, PageNumber page) const;
  void reorder(Instant now, GroupSet unpaged);
  [[nodiscard]] Boundary boundary_for(double room, GroupSet unpaged) const;
  void adopt(Boundary boundary);

  const store::Store& store_;
  const Models& models_;
  std::vector<Group> groups_;
  std::vector<GroupIndex> order_;
  std::deque<std::pair<Instant, Boundary>> boundaries_;
  DiskLoads loads_;
  GroupSet unpaged_ = 0;
  Instant updated_;
  Layout layout_;
  page_logs::PageLogs logs_{layout_};
  Version version_ = 0;  ///< A count of its own.
  Meter recent_meter_{std::chrono::seconds(5)};
};

}  // namespace kestrel::broadcast
