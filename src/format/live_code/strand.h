// Solves for one strand's records, from that strand's bytes of symbols that aired at different versions.
#pragma once

#include <optional>
#include <vector>

#include "format/live_code/symbol.h"

namespace kestrel::live_code {

/// A share is one record's width of a symbol. Each is true at a version of its own, and the changes to the
/// strand's records bring it forward. A change whose bits are not known becomes one more unknown, so it costs
/// one more symbol.
class Strand {
 public:
  Strand(StripeShape shape, std::size_t record_bytes) : shape_(shape), record_bytes_(record_bytes) {}

  /// Keeps a share, unless it has that symbol's at a version that is no earlier.
  void add(SymbolIndex symbol, Version version, ByteView share);
  /// Drops the shares that can no longer be brought forward.
  void drop_before(Version version);

  // Give every change after oldest() and up to some version, in order, and then call reach() with that.
  void patch(SymbolIndex row, Version version, ByteView change);
  void patch_unknown(SymbolIndex row, Version version);
  void reach(Version version);

  /// UINT64_MAX if it has no share.
  [[nodiscard]] Version oldest() const { return oldest_; }
  [[nodiscard]] const SymbolSet& held() const { return held_; }
  /// This many shares almost always give each record that has aired in some way since its last unknown
  /// change.
  [[nodiscard]] std::size_t needed() const { return shape_.rows + unknowns_.size(); }

  /// Solves for the records that its shares determine, if they are at one version, and returns whether it
  /// then has them all. Throws FormatError if they contradict each other.
  bool solve();

  struct Record {
    Version version = 0;
    ByteView packed;  ///< Good until the strand changes.
  };
  [[nodiscard]] std::optional<Record> record(SymbolIndex row) const;
  /// Whether it has every record.
  [[nodiscard]] bool is_whole() const;

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct UnknownChange {
    SymbolIndex row = 0;
    SymbolSet lacked_by;
    bool operator==(const UnknownChange&) const = default;
  };

  [[nodiscard]] std::size_t place_of(SymbolIndex symbol) const;
  [[nodiscard]] std::size_t levelled() const { return symbols_.size() - versions_.size(); }
  [[nodiscard]] Version version_at(std::size_t place) const {
    return place < levelled() ? level_ : versions_[place - levelled()];
  }
  [[nodiscard]] std::span<std::uint8_t> bytes_at(std::size_t place) {
    return std::span(bytes_).subspan(place * record_bytes_, record_bytes_);
  }
  void drop(SymbolSet symbols);
  /// One for each share that is not a known row: its coefficients for the `missing` rows and the unknown
  /// changes, and then its bytes less the known rows.
  [[nodiscard]] std::vector<Bytes> equations(std::span<const SymbolIndex> missing);

  StripeShape shape_;
  std::size_t record_bytes_;
  SymbolSet held_;
  Version oldest_ = UINT64_MAX;
  std::vector<SymbolIndex> symbols_;  ///< In the order of their shares' bytes.
  /// The versions of the last few shares. The others have all been brought to `level_`.
  std::vector<Version> versions_;
  Version level_ = 0;
  Bytes bytes_;
  std::vector<UnknownChange> unknowns_;
};

}  // namespace kestrel::live_code
