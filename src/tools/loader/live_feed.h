// Reads a running feed over RESP.
#pragma once

#include "tools/loader/feed_link.h"
#include "tools/loader/feed_view.h"

namespace kestrel::loader {

using Notes = std::function<void(std::string_view)>;

/// Any call may throw InputError.
class LiveFeed : public FeedRecords {
 public:
  enum class Ledger : std::uint8_t { kLeftOut, kWhole };

  LiveFeed(const FeedAccess& access, const Notes& on_note);

  [[nodiscard]] const FeedAccess& access() const { return access_; }
  FeedLink& link() { return link_; }
  double air_bytes_per_second();
  /// The feed as it is now. Fields are read by this view's schema until the next.
  FeedView view(Ledger ledger);

  std::vector<std::string> keys() override;
  void read(std::span<const std::string_view> keys, const std::vector<FieldIndex>& fields,
            const Visit& visit) override;

 private:
  std::string ask_text(const std::vector<std::string_view>& words);
  std::string ask_info(std::string_view name);

  FeedAccess access_;
  FeedLink link_;
  Schema schema_;
};

}  // namespace kestrel::loader
