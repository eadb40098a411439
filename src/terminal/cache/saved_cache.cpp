#include "terminal/cache/saved_cache.h"

namespace kestrel::core {
namespace {

/// Format 4 has the same layout, but a page in it may bear an earlier version than its values.
constexpr std::uint64_t kFormatVersion = 5;
constexpr std::size_t kPieceBytes = 256 * 1024;

}  // namespace

void save_local_cache(FeedId feed, Lineage origin, const Ancestor& source, const LocalCache& cache,
                      const std::function<void(ByteView)>& write) {
  Bytes piece;
  Writer out(piece);
  const auto flush = [&] {
    write(piece);
    piece.clear();
  };
  out.varint(kFormatVersion);
  out.fixed(feed);
  out.varint(origin);
  write_ancestor(out, source);
  write_schema(out, *cache.schema());
  flush();
  cache.reader().each_model([&](const wire::ModelFrame& model) { wire::write_frame(piece, model); });
  const PageCache& pages = cache.pages();
  Bytes scratch;
  for (GroupSet groups = cache.layout().all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);

    pages.table(group).each([&](PageNumber page, const CachedPage& cached) {
      if (group == kKeyGroup && !cached.suspect && !cached.indexed) return;
      wire::PageFrame frame = pages.as_frame(group, record_id(page, cached.first_slot), scratch).value();
      frame.version = pages.version_of(group, cached);
      wire::write_frame(piece, frame);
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
  return SavedHeading{in.varint(), read_ancestor(in), read_schema(in)};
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
    cache.pages().put_suspect(*page);
  }
}

}  // namespace kestrel::core
