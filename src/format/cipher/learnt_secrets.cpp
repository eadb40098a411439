#include "format/cipher/learnt_secrets.h"

#include <algorithm>

namespace kestrel::cipher {
namespace {

using ByName = LearntSecrets::ByName;
using Order = LearntSecrets::Order;

/// More than can be in use or coming at once.
constexpr std::size_t kMostNames = 8;

void add_names(ByName& to, const ByName& more) {
  for (const auto& [name, known] : more) {
    LearntSecrets::Known& own = to[name];
    own.order = std::max(own.order, known.order);
    if (known.week != 0) own.week = known.week;
    own.slots.insert(known.slots.begin(), known.slots.end());
  }
  while (to.size() > kMostNames)
    to.erase(std::ranges::min_element(to, {}, [](const auto& each) { return each.second.order; }));
}

void write_order(Writer& out, const Order& order) {
  out.varint(order.first.origin);
  out.varint(order.first.lineage);
  out.varint(order.second);
}

Order read_order(Reader& in) { return {LineageRank{in.varint(), in.varint()}, in.varint()}; }

}  // namespace

std::optional<Secret> LearntSecrets::find(const ByName& among, Name name, std::uint32_t slot) {
  const auto known = among.find(name);
  if (known == among.end() || !known->second.slots.contains(slot)) return std::nullopt;
  return known->second.slots.at(slot);
}

void LearntSecrets::add(const LearntSecrets& more) {
  if (more.package_order > package_order) {
    package = more.package;
    package_order = more.package_order;
  }
  add_names(keys, more.keys);
  add_names(weeks, more.weeks);
}

std::vector<ChannelKey> LearntSecrets::channel_keys() const {
  std::vector<ChannelKey> all;
  for (const auto& [name, known] : keys) {
    const std::optional<Secret> common = find(keys, name, Known::kCommonSlot);
    for (const ChannelIndex channel : package) {
      const std::optional<Secret> weekly = find(weeks, known.week, channel);
      const std::optional<Secret> key =
          common && weekly ? channel_key(*weekly, *common) : find(keys, name, channel);
      if (key) all.push_back({name, channel, *key});
    }
  }
  std::ranges::sort(all, {}, [&](const ChannelKey& each) { return keys.at(each.name).order; });
  return all;
}

void LearntSecrets::write(Writer& out) const {
  out.varint(package.bits());
  write_order(out, package_order);
  for (const ByName* names : {&keys, &weeks}) {
    out.varint(names->size());
    for (const auto& [name, known] : *names) {
      out.fixed(name);
      write_order(out, known.order);
      out.fixed(known.week);
      out.varint(known.slots.size());
      for (const auto& [slot, secret] : known.slots) {
        out.varint(slot);
        out.raw(secret);
      }
    }
  }
}

LearntSecrets LearntSecrets::read(Reader& in) {
  LearntSecrets learnt{ChannelSet::from_bits(in.bounded<std::uint16_t>()), read_order(in)};
  for (ByName* names : {&learnt.keys, &learnt.weeks}) {
    for (std::size_t left = in.bounded(kMostNames); left > 0; --left) {
      Known& known = (*names)[in.fixed<Name>()];
      known = {read_order(in), in.fixed<Name>()};
      for (std::size_t slots = in.bounded(in.remaining()); slots > 0; --slots) {
        const auto slot = in.bounded<std::uint32_t>();
        known.slots[slot] = read_secret(in);
      }
    }
  }
  return learnt;
}

}  // namespace kestrel::cipher
