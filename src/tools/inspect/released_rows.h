// Reads format 3's manifests. The rows and sums that they vouch for are coded as they are today.
#pragma once

#include "format/repair/bulk_decoder.h"
#include "tools/inspect/air_reader.h"

namespace kestrel::inspect::released {

class RowReader {
 public:
  /// Each adds the uses of the air that it completes. This one throws FormatError.
  void take_manifest(Epoch epoch, Reader body, std::vector<AirUse>& uses);
  void take_row(Epoch epoch, std::uint32_t number, ByteView row, std::vector<AirUse>& uses);

 private:
  using Id = std::pair<Epoch, std::uint32_t>;
  struct Expected {
    std::size_t stream = 0;
    std::uint64_t row = 0;
    std::optional<repair::Sum> sum;
    std::uint32_t checks = 0;
    wire::ShortDigest digest{};
  };

  void use(Id id, ByteView row, std::vector<AirUse>& uses);

  std::map<Id, Expected> expected_;
  std::map<Id, Bytes> waiting_;
  std::tuple<Epoch, std::uint64_t, std::size_t> sender_;  ///< With its streams' serial and size of rows.
  std::deque<repair::BulkDecoder> streams_;
};

}  // namespace kestrel::inspect::released
