#include "format/cipher/key_frame.h"

namespace kestrel::cipher {

void KeyFrame::apply(const Secret& key, std::size_t wrap) {
  Keystream stream(key);
  for (std::size_t at = 0; at < wraps[wrap].count; ++at) {
    Secret& secret = wraps[wrap].secrets[at];
    stream.apply(derive(salt, "counter", wrap * Wrap::kMostSecrets + at), secret, secret.data());
  }
}

Bytes write_key_frame(const KeyFrame& frame) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(static_cast<std::uint8_t>(frame.kind));
  out.varint(frame.revision);
  out.fixed(frame.name);
  out.fixed(frame.week);
  out.varint(frame.listed_from);
  out.varint(frame.listed_below);
  out.raw(frame.salt);
  std::int64_t before = 0;
  for (const Wrap& wrap : frame.wraps) {
    out.signed_varint(wrap.place - before);
    before = wrap.place;
    out.varint(wrap.detail * (Wrap::kMostSecrets + 1) + wrap.count);
    for (const Secret& secret : std::span(wrap.secrets).first(wrap.count)) out.raw(secret);
  }
  return bytes;
}

std::optional<KeyFrame> read_key_frame(ByteView payload) try {
  Reader in(payload);
  KeyFrame frame{
      .kind = KeyFrame::Kind{in.bounded<std::uint8_t>(static_cast<unsigned>(KeyFrame::Kind::kWeeklySecrets))},
      .revision = in.varint(),
      .name = in.fixed<Name>(),
      .week = in.fixed<Name>(),
      .listed_from = in.bounded<Seat>(),
      .listed_below = in.bounded<Seat>(),
      .salt = read_secret(in)};
  frame.wraps.reserve(in.remaining() / sizeof(Secret));
  for (std::uint32_t place = 0; !in.done();) {
    place += static_cast<std::uint32_t>(in.signed_varint());
    const std::uint64_t code = in.varint();
    Wrap& wrap =
        frame.wraps.emplace_back(Wrap{place, static_cast<std::uint16_t>(code / (Wrap::kMostSecrets + 1)),
                                      static_cast<std::uint8_t>(code % (Wrap::kMostSecrets + 1))});
    for (Secret& secret : std::span(wrap.secrets).first(wrap.count)) secret = read_secret(in);
  }
  return frame;
} catch (const FormatError&) {
  return std::nullopt;
}

}  // namespace kestrel::cipher
