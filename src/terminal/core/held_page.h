// One group of one page as a terminal holds it: the bytes that aired.
#pragma once

#include "format/page_logs/cache_contract.h"
#include "format/wire/frames.h"

namespace kestrel::core {

class HeldPage {
 public:
  HeldPage() = default;
  /// A current page. Only a page of keys has a `range`. No `coded` bytes stand for no rows.
  HeldPage(wire::ModelId model, const KeyRange* range, ByteView coded);

  /// Becomes such a page, but stays where it is in memory if it can.
  void refill(wire::ModelId model, const KeyRange* range, ByteView coded);

  [[nodiscard]] bool held() const { return body_.size() != 0; }
  [[nodiscard]] bool current() const { return held() && gap_ == 0; }
  /// Zero for a current page. Otherwise the cache's number for the gap that made it suspect.
  [[nodiscard]] std::uint32_t gap() const { return gap_; }
  void set_gap(std::uint32_t gap) { gap_ = gap; }

  [[nodiscard]] wire::ModelId model() const { return model_; }
  [[nodiscard]] ByteView coded() const;
  [[nodiscard]] ByteView body() const { return body_.view(); }
  [[nodiscard]] std::string_view lower() const { return Reader(body_.view()).text(); }
  [[nodiscard]] KeyRange range() const;
  void set_range(const KeyRange& range);

  /// Beyond its entry in the table.
  [[nodiscard]] std::size_t heap() const { return body_.heap(); }

  /// These two leave out the gap and the log.
  void save(Writer& out) const;
  static HeldPage restore(Reader& in);

 private:
  void set_body(const KeyRange* range, ByteView coded);

  page_logs::PageBody body_;  ///< The range's bounds, then the coded rows.
  wire::ModelId model_ = 0;
  std::uint32_t gap_ = 0;
};

static_assert(sizeof(HeldPage) + page_logs::LogShelves::kBytesPerPage <= page_logs::kCacheEntryBytes);

}  // namespace kestrel::core
