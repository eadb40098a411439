// One group of one page as a terminal holds it: the bytes that aired, and a log of what has changed since.
#pragma once

#include "codec/edit_log.h"
#include "terminal/buffer.h"
#include "wire/frames.h"

namespace kestrel {

class HeldPage {
 public:
  static constexpr Version kCurrent = UINT64_MAX;

  HeldPage() = default;
  /// A current page. Only a page of keys has a `range`. No `coded` bytes stand for no rows.
  HeldPage(ModelId model, const KeyRange* range, ByteView coded, FeedTime now);

  [[nodiscard]] bool held() const { return body_size_ != 0; }
  [[nodiscard]] bool current() const { return held() && good_until_ == kCurrent; }
  /// The last version at which a suspect page is known to have been right.
  [[nodiscard]] Version good_until() const { return good_until_; }
  void set_good_until(Version version) { good_until_ = version; }

  [[nodiscard]] ModelId model() const { return model_; }
  [[nodiscard]] ByteView coded() const;
  [[nodiscard]] std::string_view lower() const { return Reader(body()).text(); }
  [[nodiscard]] KeyRange range() const;
  [[nodiscard]] HeldPage with_range(const KeyRange& range) const;
  [[nodiscard]] std::size_t body_size() const { return body_size_; }

  [[nodiscard]] ByteView log() const { return log_.view(log_size_); }
  [[nodiscard]] std::int64_t anchor() const { return std::int64_t{anchor_} << kAnchorShift; }
  void append_log(ByteView entries);

  /// Beyond its entry in the table.
  [[nodiscard]] std::size_t heap() const { return heap_bytes(body_size_) + heap_bytes(log_size_); }

  void save(Writer& out) const;
  static HeldPage restore(Reader& in);

 private:
  static constexpr unsigned kAnchorShift = 32;
  [[nodiscard]] ByteView body() const { return body_.view(body_size_); }
  void set_body(const KeyRange* range, ByteView coded);
  void set_body(ByteView body);

  Buffer body_;  ///< The range's bounds, then the coded rows.
  Buffer log_;
  Version good_until_ = kCurrent;
  std::uint32_t body_size_ = 0;
  std::uint32_t log_size_ = 0;
  ModelId model_ = 0;
  std::int32_t anchor_ = 0;
};

static_assert(sizeof(HeldPage) <= kCacheEntryBytes);

}  // namespace kestrel
