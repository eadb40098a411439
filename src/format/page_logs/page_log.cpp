#include "format/page_logs/page_log.h"

namespace kestrel::page_logs {
namespace {

/// The net edits of a page: for each slot, whether it was emptied, and then a chain of edits by field.
class NetEdits {
 public:
  void clear() {
    links_.clear();
    first_.fill(kEnd);
    emptied_.fill(false);
  }

  void add(const Edit& edit) {
    if (edit.field == report_codec::kEveryField) {
      first_[edit.id] = kEnd;
      emptied_[edit.id] = true;
      return;
    }
    std::uint32_t* place = &first_[edit.id];
    while (*place != kEnd && links_[*place].edit.field < edit.field) place = &links_[*place].next;
    if (*place == kEnd || links_[*place].edit.field != edit.field) {
      links_.push_back({edit, std::exchange(*place, static_cast<std::uint32_t>(links_.size()))});
      return;
    }
    Edit& earlier = links_[*place].edit;
    edit.apply_to(earlier.value);
    earlier.relative = earlier.relative && edit.relative;
  }

  void write(report_codec::EditLogWriter& out) const {
    for (RecordId slot = 0; slot < kSlotsPerPage; ++slot) {
      if (emptied_[slot]) out.append({slot, report_codec::kEveryField});
      for (std::uint32_t at = first_[slot]; at != kEnd; at = links_[at].next) out.append(links_[at].edit);
    }
  }

 private:
  static constexpr std::uint32_t kEnd = UINT32_MAX;
  struct Link {
    Edit edit;
    std::uint32_t next = kEnd;
  };

  std::vector<Link> links_;
  std::array<std::uint32_t, kSlotsPerPage> first_{};
  std::array<bool, kSlotsPerPage> emptied_{};
};

}  // namespace

void PageLog::join(Anchor anchor, Bytes& out) const {
  if (std::ranges::any_of(pieces, [&](const LogPiece& piece) { return piece.anchor != anchor; })) {
    merge(anchor, out);
    return;
  }
  for (const LogPiece& piece : pieces) Writer(out).raw(piece.edits);
}

void PageLog::merge(Anchor anchor, Bytes& out) const {
  thread_local NetEdits net;
  net.clear();
  each_edit([](const Edit& edit) { net.add(edit); });
  thread_local report_codec::EditLogWriter merged;
  merged.clear();
  merged.begin(log_basis(anchor, first_field));
  net.write(merged);
  Writer(out).raw(merged.bytes());
}

}  // namespace kestrel::page_logs
