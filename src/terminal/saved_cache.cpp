#include "terminal/saved_cache.h"

namespace kestrel {
namespace {

constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kPieceBytes = 256 * 1024;
enum Part : std::uint8_t { kModel, kPage };

}  // namespace

void save_replica(FeedId feed, Lineage lineage, const Replica& replica,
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
  out.varint(replica.head().version);
  write_schema(out, *replica.schema());
  flush();
  replica.reader().each_model([&](const ModelFrame& model) {
    out.varint(kModel);
    out.varint(model.group);
    out.sized(model.model);
  });
  replica.pages().each_page(replica.head().version, [&](GroupIndex group, PageNumber number,
                                                        const LoggedPage& page, Version good_until) {
    out.varint(kPage);
    out.varint(group);
    out.varint(number);
    out.varint(good_until);
    page.held.save(out);
    const Anchor anchor = page.log.pieces.empty() ? 0 : page.log.pieces.back().anchor;
    log.clear();
    page.log.join(anchor, log);
    out.fixed(anchor);
    out.sized(log);
    if (piece.size() >= kPieceBytes) flush();
  });
  if (!piece.empty()) flush();
}

std::unique_ptr<Replica> begin_replica(const CoreSettings& settings, ByteView piece, Lineage& lineage) {
  Reader in(piece);
  if (in.varint() != kFormatVersion) throw FormatError("the saved cache is from a later release");
  if (in.fixed<FeedId>() != settings.feed) return nullptr;
  lineage = in.varint();
  const Version version = in.bounded<Version>(INT64_MAX);
  auto replica = std::make_unique<Replica>(read_schema(in), settings.for_each);
  replica->skip_to(version);
  return replica;
}

void restore_piece(ByteView piece, Replica& replica) {
  for (Reader in(piece); !in.done();) {
    const std::size_t part = in.bounded(kPage);
    const auto group = in.bounded<GroupIndex>(replica.layout().group_count() - 1);
    if (part == kModel) {
      replica.take(ModelFrame{group, in.sized()});
      continue;
    }
    const auto number = in.bounded<PageNumber>(kMaxPages - 1);
    const auto good_until = in.bounded<Version>(replica.head().version);
    HeldPage page = HeldPage::restore(in);
    const auto anchor = in.fixed<Anchor>();
    replica.pages().put_suspect(group, number, std::move(page), {in.sized(), anchor}, good_until);
  }
}

}  // namespace kestrel
