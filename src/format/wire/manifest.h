// The frame that describes the bulk streams' next packets, and vouches for them.
#pragma once

#include "base/record/section.h"
#include "format/wire/checksum.h"
#include "format/wire/keys.h"

namespace kestrel::wire {

/// The frames of each bulk stream lie end to end, and are cut into rows of one packet. Each has a code of its
/// own, since terminals keep them for different spans, and may have no use for some.
enum BulkStream : std::uint8_t {
  kQuickStream,  ///< Pages of the keys and the first group.
  kFlatStream,   ///< Pages of the other groups.
  kLooseStream,  ///< All that has no stream of its own.
  kHotStream,    ///< Hot records.
  kOldStream,    ///< Old values.
  kLiveStream,   ///< Each packet is one whole frame, and it has no sums.
  kBulkStreamCount
};
/// A receiver skips those that it does not know.
inline constexpr std::size_t kMostBulkStreams = 16;
template <typename Each>
using ByBulkStream = std::array<Each, kBulkStreamCount>;

constexpr BulkStream stream_of(GroupIndex group) {
  return section_of(group) == kFirstSection ? kQuickStream : kFlatStream;
}

constexpr bool holds_pages(BulkStream stream) { return stream == kQuickStream || stream == kFlatStream; }

/// Of a terminal's cache, for the manifests that their sums reach back over.
constexpr std::size_t kept_manifest_bytes(std::size_t cache_bytes) {
  return std::clamp<std::size_t>(cache_bytes / 16, 18'000, 64'000);
}

/// A row starts with the place of the first frame that begins in the rest of it.
using FirstFrame = std::uint16_t;
inline constexpr FirstFrame kNoFrameBegins = UINT16_MAX;
/// In place of a frame's kind: the rest of the row is zeros, which its packet leaves out.
inline constexpr std::uint8_t kPadding = 0;
inline constexpr std::size_t kLeastStreamRowBytes = 64;
inline constexpr std::size_t kMostStreamWindowRows = 1 << 17;
inline constexpr std::size_t kMostStreamWindowBytes = 1 << 28;
/// The end of a larger frame goes out at once, since a small cache has no room for one in each stream.
inline constexpr std::size_t kLargeFrameBytes = 32'000;
/// It bounds the unknowns in an equation, and so a terminal's work.
inline constexpr std::size_t kMostSumsInClass = 2048;

inline constexpr std::uint8_t kMostClassBits = 6;

/// How a stream's code stands in one manifest.
struct BulkWindow {
  std::uint64_t next_row = 0;   ///< The stream's first in this manifest.
  std::uint32_t rows = 0;       ///< No sum takes a row that is further before that one.
  std::uint32_t reach = 0;      ///< Of the long sums, in rows. A new or growing window has fewer rows.
  std::uint8_t class_bits = 0;  ///< A sum takes only rows whose numbers agree in so many of the lowest bits.
  std::uint8_t spacing = 1;     ///< A sum goes before each row whose number is a multiple of this.
  std::uint32_t sums = 0;       ///< About how many each class gets while `reach` rows air.

  [[nodiscard]] constexpr std::uint32_t classes() const { return 1U << class_bits; }
};

struct ManifestFrame {
  /// A stream's next row, or a sum over those before that.
  struct Packet {
    BulkStream stream = kQuickStream;
    std::uint8_t sum = 0;  ///< Zero for a row. The sums that follow one row count from 1.
    Checksum checks = 0;   ///< The same sum over the checks of its rows.
    ShortDigest digest{};
  };
  struct Stream {
    BulkStream name = kQuickStream;
    BulkWindow window;
  };
  std::uint32_t serial = 0;  ///< With the block's lineage and epoch, it names the streams.
  std::uint16_t row_bytes = 0;
  std::vector<Stream> streams;  ///< Those that have rows or sums here. Any other's packets are whole frames.
  std::uint32_t first_number = 0;  ///< Of the first packet. The others follow it.
  std::vector<Packet> packets;

  [[nodiscard]] const BulkWindow* window_of(BulkStream stream) const;
};

/// The most that a manifest's frame takes: by itself, for each stream, and for each packet.
inline constexpr std::size_t kManifestHeadingBytes = 18;
inline constexpr std::size_t kManifestStreamBytes = 19;
constexpr std::size_t manifest_entry_bytes(bool is_sum) {
  return sizeof(ShortDigest) + (is_sum ? 2 + sizeof(Checksum) : 1);
}

/// A manifest's body. Reading throws FormatError.
void write_manifest(Writer& out, const ManifestFrame& frame);
ManifestFrame read_manifest(Reader& in);

}  // namespace kestrel::wire
