// Reads the air that this release sends, with the receiver that terminals use.
#pragma once

#include "format/repair/air_receiver.h"
#include "tools/inspect/air_reader.h"

namespace kestrel::inspect {

class CurrentReader final : public AirReader {
 public:
  explicit CurrentReader(const AirSource& source, std::uint8_t channel = 0)
      : receiver_(source.feed, source.root_key, 0, {}, channel) {}

  std::optional<BlockAired> receive(ByteView datagram, Instant arrival) override;
  [[nodiscard]] Reception reception() const override;

 private:
  repair::AirReceiver receiver_;
  /// By use, the bytes of seals and their spares that no block has counted yet.
  std::map<std::string_view, std::int64_t> unaccounted_;
  std::optional<wire::PacketId> last_seal_;
};

}  // namespace kestrel::inspect
