#include "format/cipher/keyring.h"

#include <utility>

namespace kestrel::cipher {
namespace {

using Kind = KeyFrame::Kind;
using Known = LearntSecrets::Known;

/// Nothing if the wrap is for others.
std::optional<Secret> opener_of(const KeyFrame& frame, const Wrap& wrap, const SeatKeys& keys,
                                const LearntSecrets& learnt) {
  if (frame.kind == Kind::kCover) return keys.key_of(Difference{wrap.detail, Subtree::at(wrap.place)});
  if (frame.kind == Kind::kBarredSeats || frame.kind == Kind::kSeats)
    return keys.key_of(Subtree::at(wrap.place));
  if (wrap.place >= KeyFrame::kUnderWeek)
    return LearntSecrets::find(learnt.weeks, frame.week, Known::package_slot(wrap.detail));
  return LearntSecrets::find(frame.kind == Kind::kChannelKeys ? learnt.keys : learnt.weeks, frame.name,
                             Known::package_slot(wrap.detail));
}

/// What the frame says to this seat, if it is true.
LearntSecrets lesson_of(KeyFrame frame, LineageRank rank, const SeatKeys& keys, const LearntSecrets& learnt) {
  const LearntSecrets::Order order{rank, frame.revision};
  LearntSecrets lesson;
  if (keys.seat() >= frame.listed_from && keys.seat() < frame.listed_below) lesson.package_order = order;
  const auto names = frame.kind < Kind::kSeats ? &LearntSecrets::keys : &LearntSecrets::weeks;
  // The secret of its package then follows to that step.
  if (LearntSecrets::lead_to(learnt.*names, frame.name) && !(learnt.*names).contains(frame.name))
    (lesson.*names).try_emplace(frame.name);
  for (std::size_t at = 0; at < frame.wraps.size(); ++at) {
    const Wrap& wrap = frame.wraps[at];
    const std::optional<Secret> opener = opener_of(frame, wrap, keys, learnt);
    if (!opener) continue;
    frame.apply(*opener, at);
    std::uint32_t slot = frame.kind == Kind::kCover ? Known::kCommonSlot : wrap.place % KeyFrame::kUnderWeek;
    if (frame.kind == Kind::kBarredSeats || frame.kind == Kind::kSeats) {
      lesson.package = ChannelSet::from_bits(wrap.detail);
      lesson.package_order = order;
      slot = Known::package_slot(wrap.detail);
    }
    for (std::size_t which = 0; which < wrap.count; ++which) {
      Known& known = (lesson.*names)[which == 0 ? frame.name : frame.week];
      known.order = order;
      known.week = frame.kind == Kind::kCover ? frame.week : 0;
      known.slots[slot] = wrap.secrets[which];
    }
  }
  return lesson;
}

}  // namespace

Bytes write_seat(const SeatKeys& keys, const LearntSecrets& first) {
  Bytes bytes;
  Writer out(bytes);
  keys.write(out);
  // The keys come apart, where release 0.5.0 does not look.
  LearntSecrets{first.package, first.package_order, {}, first.weeks}.write(out);
  LearntSecrets{.keys = first.keys}.write(out);
  out.raw(wire::short_digest_of(bytes));
  return bytes;
}

Keyring::Keyring(FeedId feed, const wire::PublicKey& root, ByteView seat, std::uint32_t least_key_serial)
    : feed_(feed), checker_(feed, root, least_key_serial) {
  if (seat.empty()) return;
  const ByteView contents = seat.first(seat.size() - std::min(seat.size(), sizeof(wire::ShortDigest)));
  if (!std::ranges::equal(wire::short_digest_of(contents), seat.subspan(contents.size())))
    throw InputError("the seat's file is damaged: ask the feed's operator for it again");
  Reader in(contents);
  keys_.emplace(in);
  while (!in.done()) learnt_.add(LearntSecrets::read(in));
  cipher_ = PacketCipher(learnt_.channel_keys());
}

std::optional<ByteView> Keyring::open(ByteView datagram) {
  if (!wire::is_seal_of_keys(datagram)) return cipher_.decipher(datagram);
  take_seal(datagram);
  return std::nullopt;
}

void Keyring::take_seal(ByteView datagram) {
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  if (!packet) return;
  const std::optional<wire::Seal> seal = wire::read_seal(feed_, *packet);
  if (!seal) return;
  foreign_seals_ = seal->feed_tag == wire::feed_tag(feed_) ? 0 : foreign_seals_ + 1;
  if (!keys_ || foreign_seals_ > 0) return;
  std::optional<KeyFrame> frame = read_key_frame(seal->payload);
  if (!frame) return;
  const LearntSecrets lesson = lesson_of(std::move(*frame), seal->label.rank(), *keys_, learnt_);
  if (lesson == LearntSecrets()) return;
  LearntSecrets after = learnt_;
  after.add(lesson);
  // Few frames have any news, so few signatures need checking.
  if (after == learnt_ || checker_.check(*seal) != wire::SealChecker::Verdict::kTrue) return;
  learnt_ = std::move(after);
  learnt_.tidy();
  cipher_ = PacketCipher(learnt_.channel_keys());
  has_news_ = true;
}

std::optional<Bytes> Keyring::take_news() {
  if (!keys_ || !std::exchange(has_news_, false)) return std::nullopt;
  Bytes bytes;
  Writer out(bytes);
  out.fixed(keys_->name());
  learnt_.write(out);
  return bytes;
}

void Keyring::recall(ByteView saved) {
  Reader in(saved);
  if (!keys_ || in.fixed<Name>() != keys_->name()) return;
  learnt_.add(LearntSecrets::read(in));
  learnt_.tidy();
  cipher_ = PacketCipher(learnt_.channel_keys());
}

}  // namespace kestrel::cipher
