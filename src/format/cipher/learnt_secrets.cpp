#include "format/cipher/learnt_secrets.h"

#include <algorithm>
#include <set>

namespace kestrel::cipher {
namespace {

using ByName = LearntSecrets::ByName;
using Order = LearntSecrets::Order;

/// More than can be in use or coming at once.
constexpr std::size_t kMostNames = 8;
/// The keys in use and coming belong to no older step of their week than this.
constexpr Name kStepsKept = Name{5} * kMostKeySteps;

bool leads_to(Name earlier, Name later) { return later - earlier <= kMostWeekSteps; }

/// From that step, or the nearest one before it.
std::optional<Secret> secret_at(const ByName& among, Name name, ChannelIndex channel) {
  for (auto known = std::reverse_iterator(among.upper_bound(name));
       known != among.rend() && leads_to(known->first, name); ++known) {
    if (known->second.slots.contains(channel))
      return stepped(known->second.slots.at(channel), name - known->first);
  }
  return std::nullopt;
}

/// Of the steps of one key or week: all of the last, the common secret, and each channel's earliest.
ByName needed_steps(const ByName& steps) {
  const Name last = steps.rbegin()->first;
  ByName needed{*steps.rbegin()};
  Order order;
  std::set<std::uint32_t> seen;
  for (const auto& [name, known] : steps) {
    order = std::max(order, known.order);
    const Name kept = last - std::min(last - name, kStepsKept);
    for (const auto& [slot, secret] : known.slots) {
      const bool is_of_package = slot > LearntSecrets::Known::kCommonSlot;
      if (is_of_package) needed[last].slots.emplace(slot, stepped(secret, last - name));
      if (is_of_package || !seen.insert(slot).second) continue;
      needed[kept].slots.emplace(slot, stepped(secret, kept - name));
      needed[kept].week = known.week;
    }
  }
  for (auto& [name, known] : needed) known.order = order;
  return needed;
}

void tidy_names(ByName& names) {
  std::vector<ByName> runs;
  while (!names.empty()) {
    if (runs.empty() || !leads_to(runs.back().begin()->first, names.begin()->first)) runs.emplace_back();
    runs.back().insert(names.extract(names.begin()));
  }
  std::ranges::transform(runs, runs.begin(), needed_steps);
  std::ranges::stable_sort(runs, std::greater(), [](const ByName& run) { return run.begin()->second.order; });
  runs.resize(std::min(runs.size(), kMostNames));
  for (ByName& run : runs) names.merge(run);
}

void add_names(ByName& to, const ByName& more) {
  for (const auto& [name, known] : more) {
    LearntSecrets::Known& own = to[name];
    own.order = std::max(own.order, known.order);
    if (known.week != 0) own.week = known.week;
    own.slots.insert(known.slots.begin(), known.slots.end());
  }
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

bool LearntSecrets::lead_to(const ByName& among, Name name) {
  return std::ranges::any_of(among, [&](const auto& each) { return leads_to(each.first, name); });
}

void LearntSecrets::add(const LearntSecrets& more) {
  if (more.package_order > package_order) {
    package = more.package;
    package_order = more.package_order;
  }
  add_names(keys, more.keys);
  add_names(weeks, more.weeks);
}

void LearntSecrets::tidy() {
  tidy_names(keys);
  for (const auto& [name, key] : keys) {
    if (lead_to(weeks, key.week)) weeks.try_emplace(key.week);
  }
  tidy_names(weeks);
}

std::vector<ChannelKey> LearntSecrets::channel_keys() const {
  std::vector<ChannelKey> all;
  for (const auto& [name, known] : keys) {
    const std::optional<Secret> common = find(keys, name, Known::kCommonSlot);
    for (const ChannelIndex channel : package) {
      const std::optional<Secret> weekly = secret_at(weeks, known.week, channel);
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
    for (std::size_t left = in.bounded(in.remaining()); left > 0; --left) {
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
