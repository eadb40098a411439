#include "terminal/core/saved_cache.h"

namespace kestrel::core {
namespace {

constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kPieceBytes = 256 * 1024;
enum Part : std::uint8_t { kModel, kPage };

}  // namespace

void save_local_cache(FeedId feed, Lineage lineage, const LocalCache& cache,
                      const std::function<void(ByteView)>& write) {
  Bytes piece;
  Bytes log;
  Writer out(piece);
  const auto flush = [&] {
    write(piece);
    piece.clear();
  };
  out.varint(kFormatVersion);
  out.fixed(feed);
  out.varint(lineage);
  out.varint(cache.head().version);
  write_schema(out, *cache.schema());
  flush();
  cache.reader().each_model([&](const wire::ModelFrame& model) {
    out.varint(kModel);
    out.varint(model.group);
    out.sized(model.model);
  });
  cache.pages().each_page(cache.head().version, [&](GroupIndex group, PageNumber number,
                                                    const LoggedPage& page, Version good_until) {
    out.varint(kPage);
    out.varint(group);
    out.varint(number);
    out.varint(good_until);
    page.held.save(out);
    const page_logs::Anchor anchor = page.log.pieces.empty() ? 0 : page.log.pieces.back().anchor;
    log.clear();
    page.log.join(anchor, log);
    out.fixed(anchor);
    out.sized(log);
    if (piece.size() >= kPieceBytes) flush();
  });
  if (!piece.empty()) flush();
}

std::unique_ptr<LocalCache> begin_local_cache(const CoreSettings& settings, ByteView piece,
                                              Lineage& lineage) {
  Reader in(piece);
  if (in.varint() != kFormatVersion) throw FormatError("the saved cache is from a later release");
  if (in.fixed<FeedId>() != settings.feed) return nullptr;
  lineage = in.varint();
  const Version version = in.bounded<Version>(INT64_MAX);
  auto cache = std::make_unique<LocalCache>(read_schema(in), settings.for_each);
  cache->skip_to(version);
  return cache;
}

void restore_piece(ByteView piece, LocalCache& cache) {
  for (Reader in(piece); !in.done();) {
    const std::size_t part = in.bounded(kPage);
    const auto group = in.bounded<GroupIndex>(cache.layout().group_count() - 1);
    if (part == kModel) {
      cache.take(wire::ModelFrame{group, in.sized()});
      continue;
    }
    const auto number = in.bounded<PageNumber>(kMaxPages - 1);
    const auto good_until = in.bounded<Version>(cache.head().version);
    HeldPage page = HeldPage::restore(in);
    const auto anchor = in.fixed<page_logs::Anchor>();
    cache.pages().put_suspect(group, number, std::move(page), {in.sized(), anchor}, good_until);
  }
}

}  // namespace kestrel::core
