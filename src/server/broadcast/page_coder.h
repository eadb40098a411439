// Codes pages, off the sending thread where it can, and not again while they stay unchanged.
#pragma once

#include <deque>
#include <map>

#include "server/broadcast/models.h"

namespace kestrel::broadcast {

struct PagePlace {
  GroupIndex group = 0;
  PageNumber page = 0;
  auto operator<=>(const PagePlace&) const = default;
};

struct CodedPage {
  Version version = 0;  ///< At which it is true.
  wire::ModelId model = 0;
  Bytes bytes;
  KeyRange range;  ///< For the key group alone.
};

/// Terminals keep the reports since a page was coded, so it must not wait long to air.
inline constexpr Version kMostVersionsAhead = 10;

/// A live page as it is now, apart from its bytes.
CodedPage blank_page(const store::Store& store, const Models& models, PagePlace place);
Bytes code_page(const store::Store& store, const Models& models, PagePlace place);

class PageCoder {
 public:
  PageCoder(const store::Store& store, const Models& models, Models::Executor executor)
      : store_(store), models_(models), executor_(std::move(executor)) {}

  /// Starts on live pages that are about to air. Coding takes about a fifth of a core on a full link, and a
  /// sender that did it between packets would lose air whenever it was slowed.
  void code_ahead(const std::vector<PagePlace>& places);
  /// Gives a live page as it was coded ahead, or else as it is now.
  CodedPage code(PagePlace place);

 private:
  struct Job;
  /// When a page was last coded, and its bytes if it seems not to change.
  struct Remembered {
    Version version = 0;
    wire::ModelId model = 0;
    Bytes bytes;
  };

  Remembered& remembered(PagePlace place);
  [[nodiscard]] bool can_reuse(PagePlace place);
  std::optional<CodedPage> take_finished(PagePlace place);

  const store::Store& store_;
  const Models& models_;
  Models::Executor executor_;
  std::vector<std::vector<Remembered>> remembered_;  ///< By group, then page.
  std::deque<std::shared_ptr<Job>> jobs_;            ///< Oldest first.
};

}  // namespace kestrel::broadcast
