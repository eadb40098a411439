#include "terminal/cache/saved_cache.h"

namespace kestrel::core {
namespace {

constexpr std::uint64_t kFormatVersion = 2;
constexpr std::size_t kPieceBytes = 256 * 1024;

/// The ring's edits to one group's pages. A busy group's are not read, since no window would clear its pages.
class RingEdits {
 public:
  RingEdits(const LocalCache& cache, GroupIndex group) : ring_(cache.ring(section_of(group))) {
    const auto touching = std::ranges::count_if(
        ring_.entries(), [&](const auto& entry) { return (entry.groups & only(group)) != 0; });
    known_ = touching * 2 <= std::ssize(ring_.entries()) || ring_.report_bytes() < kPieceBytes;
    if (!known_) return;
    EditQuery query{std::vector(cache.layout().group_count(), kNever), ring_.head(),
                    [](RecordId, Version, GroupSet) { return true; }};
    query.after[group] = 0;
    ring_.each_edit(query, [&](Version version, const Edit& edit) {
      if ((cache.layout().touched_by({&edit, 1}) & only(group)) != 0)
        edits_[page_of(edit.id)].emplace_back(version, edit);
    });
  }

  /// Brings a page's log up to the ring's head if it can, and returns the version at which the page is then
  /// true.
  Version bring_forward(PageNumber page, const CachedPage& cached, Version version, EditLog& log) const {
    if (!known_ || cached.suspect || version >= ring_.head()) return version;
    if (const auto found = edits_.find(page); found != edits_.end()) {
      for (const auto& [at, edit] : found->second) {
        if (at > version && slot_of(edit.id) >= cached.first_slot && slot_of(edit.id) <= cached.last_slot)
          log.append({&edit, 1});
      }
    }
    return ring_.head();
  }

 private:
  const ReportRing& ring_;
  bool known_ = false;
  std::map<PageNumber, std::vector<std::pair<Version, Edit>>> edits_;
};

}  // namespace

void save_local_cache(FeedId feed, Lineage lineage, const LocalCache& cache,
                      const std::function<void(ByteView)>& write) {
  Bytes piece;
  Writer out(piece);
  const auto flush = [&] {
    write(piece);
    piece.clear();
  };
  out.varint(kFormatVersion);
  out.fixed(feed);
  out.varint(lineage);
  write_schema(out, *cache.schema());
  flush();
  cache.reader().each_model([&](const wire::ModelFrame& model) { wire::write_frame(piece, model); });
  const PageCache& pages = cache.pages();
  Bytes scratch;
  for (GroupSet groups = cache.layout().all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    const RingEdits changes(cache, group);
    pages.table(group).each([&](PageNumber page, const CachedPage& cached) {
      if (group == kKeyGroup && !cached.suspect && !cached.indexed) return;
      PageImage image = pages.image(group, page, cached, scratch);
      const Version version = changes.bring_forward(page, cached, pages.version_of(group, cached), image.log);
      wire::write_frame(
          piece,
          wire::PageFrame{version, page, group, static_cast<std::uint16_t>(cached.first_slot),
                          static_cast<std::uint16_t>(cached.end_slot()), cache.reader().id_of(cached.model),
                          group == kKeyGroup ? pages.range_of(page) : KeyRange{}, image.coded});
      out.signed_varint(image.log.anchor);
      out.sized(image.log.bytes);
      if (piece.size() >= kPieceBytes) flush();
    });
  }
  if (!piece.empty()) flush();
}

std::optional<SavedHeading> read_saved_heading(FeedId feed, ByteView piece) {
  Reader in(piece);
  const std::uint64_t format = in.varint();
  if (format > kFormatVersion) throw FormatError("the saved cache is from a later release");
  if (format < kFormatVersion || in.fixed<FeedId>() != feed) return std::nullopt;
  return SavedHeading{in.varint(), read_schema(in)};
}

void restore_piece(ByteView piece, LocalCache& cache) {
  for (Reader in(piece); !in.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(in);
    if (const auto* model = frame ? std::get_if<wire::ModelFrame>(&*frame) : nullptr) {
      cache.take(*model);
      continue;
    }
    const auto* page = frame ? std::get_if<wire::PageFrame>(&*frame) : nullptr;
    if (page == nullptr || page->group >= cache.layout().group_count())
      throw FormatError("the saved cache has no page here");
    EditLog log{.anchor = in.signed_varint()};
    Writer(log.bytes).raw(in.sized());
    cache.pages().put_suspect(*page, log);
  }
}

}  // namespace kestrel::core
