#include "server/cluster/bolt_reader.h"

#include <functional>
#include <optional>

#include "server/cluster/mapped_file.h"

namespace kestrel::cluster {

namespace {

constexpr std::uint32_t kMagic = 0xED0CDAED;
constexpr std::uint32_t kBoltFormat = 2;
constexpr std::size_t kPageHeaderBytes = 16;
constexpr std::size_t kElementBytes = 16;
constexpr std::size_t kBucketHeaderBytes = 16;
constexpr std::size_t kMetaBytes = 56;
constexpr std::uint16_t kBranchPage = 1;
constexpr std::uint16_t kLeafPage = 2;
constexpr int kDeepestTree = 32;
/// A revision takes 17 bytes, and a deletion adds one.
constexpr std::size_t kTombstoneKeyBytes = 18;

using Visitor = std::function<void(std::string_view key, ByteView value)>;

ByteView from(ByteView bytes, std::size_t offset) {
  Reader in(bytes);
  in.raw(offset);
  return in.rest();
}

template <typename Number>
Number number_at(ByteView bytes, std::size_t offset) {
  return Reader(from(bytes, offset)).fixed<Number>();
}

struct Meta {
  std::size_t page_bytes = 0;
  std::uint64_t root = 0;
  std::uint64_t transaction = 0;
};

std::optional<Meta> read_meta(ByteView page) {
  const ByteView meta = Reader(from(page, kPageHeaderBytes)).raw(kMetaBytes);
  std::uint64_t hash = 0xCBF29CE484222325;  // FNV-1a
  for (const std::uint8_t byte : meta) hash = (hash ^ byte) * 0x100000001B3;
  if (hash != number_at<std::uint64_t>(page, kPageHeaderBytes + kMetaBytes)) return std::nullopt;
  if (number_at<std::uint32_t>(meta, 0) != kMagic || number_at<std::uint32_t>(meta, 4) != kBoltFormat) {
    return std::nullopt;
  }
  return Meta{number_at<std::uint32_t>(meta, 8), number_at<std::uint64_t>(meta, 16),
              number_at<std::uint64_t>(meta, 48)};
}

class BoltFile {
 public:
  /// The first two pages take turns to name the root, so that one is whole after a power loss.
  explicit BoltFile(ByteView bytes) : bytes_(bytes) {
    const auto first = read_meta(bytes);
    const auto second = read_meta(from(bytes, first ? first->page_bytes : sysconf(_SC_PAGESIZE)));
    const auto& newest = !first || (second && second->transaction > first->transaction) ? second : first;
    if (!newest) throw FormatError("the database has no valid first page");
    meta_ = *newest;
  }

  /// In the order of the keys.
  void visit_bucket(std::string_view name, const Visitor& visitor) const {
    visit(page(meta_.root), 0, [&](std::string_view key, ByteView bucket) {
      if (key != name) return;
      const auto root = number_at<std::uint64_t>(bucket, 0);
      visit(root == 0 ? from(bucket, kBucketHeaderBytes) : page(root), 0, visitor);
    });
  }

 private:
  [[nodiscard]] ByteView page(std::uint64_t number) const {
    const ByteView found = from(bytes_, number * meta_.page_bytes);
    if (number_at<std::uint64_t>(found, 0) != number) throw FormatError("a page is out of place");
    return found;
  }

  void visit(ByteView node, int depth, const Visitor& visitor) const {  // NOLINT(misc-no-recursion): bounded
    const auto kind = number_at<std::uint16_t>(node, 8);
    if ((kind != kBranchPage && kind != kLeafPage) || depth > kDeepestTree) {
      throw FormatError("the database's tree is damaged");
    }
    for (std::size_t place = 0; place < number_at<std::uint16_t>(node, 10); ++place) {
      const ByteView element = from(node, kPageHeaderBytes + place * kElementBytes);
      if (kind == kBranchPage) {
        visit(page(number_at<std::uint64_t>(element, 8)), depth + 1, visitor);
        continue;
      }
      Reader pair(from(element, number_at<std::uint32_t>(element, 4)));
      const ByteView key = pair.raw(number_at<std::uint32_t>(element, 8));
      visitor(as_text(key), pair.raw(number_at<std::uint32_t>(element, 12)));
    }
  }

  ByteView bytes_;
  Meta meta_;
};

}  // namespace

AppliedPairs read_database(const std::filesystem::path& file) {
  const MappedFile mapped(file);
  const BoltFile bolt(mapped.bytes());
  AppliedPairs applied;
  bolt.visit_bucket("meta", [&](std::string_view key, ByteView value) {
    if (key == "consistent_index") applied.index = __builtin_bswap64(number_at<std::uint64_t>(value, 0));
  });
  bolt.visit_bucket("members", [&](std::string_view /*id*/, ByteView value) {
    applied.members.emplace_back(as_text(value));
  });
  bolt.visit_bucket("key", [&](std::string_view revision, ByteView value) {
    etcdserverpb::KeyValue pair;
    if (!pair.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
      throw FormatError("a pair in the database cannot be parsed");
    }
    if (revision.size() == kTombstoneKeyBytes) {
      applied.pairs.erase(pair.key());
    } else {
      applied.pairs[pair.key()] = std::move(*pair.mutable_value());
    }
  });
  return applied;
}

}  // namespace kestrel::cluster
