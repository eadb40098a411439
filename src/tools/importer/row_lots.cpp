#include "tools/importer/row_lots.h"

#include <algorithm>
#include <array>
#include <future>

#include "base/os/thread_pool.h"

namespace kestrel::importer {
namespace {

/// Copies of some rows. It keeps its memory from one filling to the next.
class RowLot {
 public:
  /// Says whether more rows may follow.
  bool fill(const std::function<const csv::TableRow*()>& next) {
    count_ = 0;
    text_.clear();
    text_.reserve(kLotBytes + csv::kMaxRowBytes);  // The cells point into it, so it must never move.
    for (std::size_t cells = 0; text_.size() + cells * sizeof(std::string_view) < kLotBytes;) {
      const csv::TableRow* row = next();
      if (row == nullptr) return false;
      add(*row);
      cells += row->cells.size();
    }
    return true;
  }

  [[nodiscard]] std::span<const csv::TableRow> rows() const { return std::span(rows_).first(count_); }

 private:
  static constexpr std::size_t kLotBytes = std::size_t{8} << 20U;

  void add(const csv::TableRow& row) {
    if (count_ == rows_.size()) rows_.emplace_back();
    csv::keep_cells(rows_[count_++] = row, text_);
  }

  std::vector<char> text_;
  std::vector<csv::TableRow> rows_;
  std::size_t count_ = 0;
};

}  // namespace

const ForEach& on_all_cores() {
  static os::ThreadPool pool("kestrel-import", UINT32_MAX);
  static const ForEach kForEach = pool.as_for_each();
  return kForEach;
}

bool read_in_lots(const std::function<const csv::TableRow*()>& next,
                  const std::function<bool(std::span<const csv::TableRow>)>& take) {
  std::array<RowLot, 2> lots;
  std::future<bool> taken;
  for (std::size_t turn = 0;; ++turn) {
    RowLot& lot = lots.at(turn % 2);
    const bool more = lot.fill(next);
    if (taken.valid() && !taken.get()) return !lot.rows().empty();
    if (!more) {
      take(lot.rows());
      return false;
    }
    taken = std::async(std::launch::async, std::cref(take), lot.rows());
  }
}

}  // namespace kestrel::importer
