// Reads the air that this release sends, with the receiver that terminals use.
#pragma once

#include "format/cipher/keyring.h"
#include "format/repair/air_receiver.h"
#include "format/wire/schema_parts.h"
#include "tools/inspect/air_reader.h"

namespace kestrel::inspect {

class CurrentReader final : public AirReader {
 public:
  explicit CurrentReader(const AirSource& source, std::uint8_t channel = 0, ByteView seat = {})
      : keyring_(source.feed, source.root_key, seat),
        receiver_(source.feed, source.root_key, 0, {}, channel) {}

  std::optional<BlockAired> receive(ByteView datagram, Instant arrival) override;
  void take_shared_keys(ByteView datagram) override { keyring_.open(datagram); }
  [[nodiscard]] Reception reception() const override;
  [[nodiscard]] std::vector<std::string> channel_names() const override { return channel_names_; }

 private:
  AirUse read_use(Reader& payload);

  wire::SchemaCollector schema_parts_;
  std::vector<std::string> channel_names_;
  cipher::Keyring keyring_;
  std::uint64_t enciphered_ = 0;
  repair::AirReceiver receiver_;
  /// By use, the bytes of seals and their spares that no block has counted yet.
  std::map<std::string_view, std::int64_t> unaccounted_;
  std::optional<wire::PacketId> last_seal_;
};

}  // namespace kestrel::inspect
