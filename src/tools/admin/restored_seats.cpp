#include "tools/admin/restored_seats.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "server/seats/air_cipher.h"
#include "tools/admin/seat_changes.h"
#include "tools/admin/seat_list.h"

namespace kestrel::admin {
namespace {

/// Gives `state` a row for each number that has had a channel in `known`.
void keep_used_numbers(const seats::SeatState& known, seats::SeatState& state) {
  std::vector<seats::SeatRow> rows;
  std::span<const seats::SeatRow> own = state.rows();
  for (const seats::SeatRow& row : known.rows()) {
    if (row.gained_at == 0) continue;
    for (; !own.empty() && own.front().grant.seat <= row.grant.seat; own = own.subspan(1))
      rows.push_back(own.front());
    if (rows.empty() || rows.back().grant.seat != row.grant.seat) rows.push_back({{row.grant.seat}});
    rows.back().gained_at = std::max<std::uint64_t>(rows.back().gained_at, 1);
  }
  rows.insert(rows.end(), own.begin(), own.end());
  state.table = std::make_shared<const std::vector<seats::SeatRow>>(std::move(rows));
}

/// The channels of `latest` that have or will have keys which `restored` airs on another of them.
ChannelSet undone_channels(const ChannelTable& restored, const ChannelTable& latest) {
  const KeyRouter router(restored);
  ChannelSet undone;
  for (const KeyRun& run : KeyRouter(latest, KeyRoute::kFilling).runs()) {
    for (const ChannelIndex channel : router.channels_of(run.range)) {
      if (latest.find(restored.name(channel)).value_or(run.channel) != run.channel) undone.add(run.channel);
    }
  }
  return undone;
}

bool has_limited_seat(std::span<const seats::Grant> grants) {
  return std::ranges::any_of(grants, [](const seats::Grant& grant) {
    return !grant.channels.empty() && grant.channels != ChannelSet::every();
  });
}

/// The keys of a later channel go back to an earlier one, whose seats were not sold them.
void require_sold_channels(const ChannelTable& restored, const ChannelTable& sold) {
  const ChannelSet undone = undone_channels(restored, sold);
  if (undone.empty()) return;
  throw InputError(fmt::format(
      "that state lacks the channels {} or some of their keys, so other channels' seats would read those. "
      "Give a list of only the seats that have *. Apply the whole list once the channels are as you want "
      "them",
      sold.names_of(undone)));
}

/// Unless no change can have been lost, the list must say which keys its channels had.
std::vector<seats::Grant> read_grants(const OperatorsWord& word, const ChannelTable& restored,
                                      const ChannelTable& latest, Past past) {
  const bool fits = undone_channels(restored, latest).empty();
  SeatList list =
      read_seat_list(csv::unpacked_file(word.seat_list), fits || past == Past::kRebuilt ? restored : latest);
  if (!has_limited_seat(list.grants)) return std::move(list.grants);
  require_sold_channels(restored, latest);
  for (const ChannelTable& sold : list.layouts) require_sold_channels(restored, sold);
  if (!list.layouts.empty() || word.channels_unchanged || past == Past::kWhole ||
      past == Past::kOfAnotherFeed)
    return std::move(list.grants);
  throw InputError(
      "keys may have moved to another channel since, and seats would read them again. Give a list with the "
      "column prefixes, as `kestrel seats list` printed it after the last move. To vouch that no channel "
      "gets "
      "back keys that had left it, add --confirm-channels");
}

/// For a feed of whose seats nothing is known.
void require_clear_feed(const OperatorsWord& word, bool knows_all) {
  if (knows_all && (word.encrypted || !word.seat_list.empty())) {
    throw InputError(
        "the running feed has no seats, so it would air in the clear. If it has ever been encrypted, give "
        "the "
        "root.key that `kestrel seats prepare` marked as --root. If not, leave out --seats");
  }
  if (!word.seat_list.empty()) {
    throw InputError(
        "neither that state nor these servers have the seats' keys. Give the feed's root.key as --root");
  }
  if (knows_all || word.clear_air) return;
  throw InputError(
      "nothing here shows that the feed has not been encrypted since that state. If it has, give its "
      "root.key as --root and its list of seats as --seats. To vouch that it has not, add --clear-air");
}

/// The operator's list has a row without channels for each number that was cut off.
void count_as_used(seats::SeatState& state) {
  std::vector<seats::SeatRow> rows(state.rows().begin(), state.rows().end());
  for (seats::SeatRow& row : rows) row.gained_at = std::max<std::uint64_t>(row.gained_at, 1);
  state.table = std::make_shared<const std::vector<seats::SeatRow>>(std::move(rows));
}

/// For a feed of whose latest seats no server knows.
void require_used_numbers(const OperatorsWord& word, std::span<const seats::Grant> grants) {
  if (word.lists_used_numbers || std::ranges::count(grants, ChannelSet(), &seats::Grant::channels) > 0)
    return;
  throw InputError(
      "no server knows which numbers have had a seat, and an old file would work again if its number were "
      "given out. List those that were cut off with no channels, as `kestrel seats list` does. To vouch that "
      "the list lacks none, add --confirm-numbers");
}

/// Every disk has it, and so has a backup of 0.6.0 or earlier.
std::optional<seats::Secret> held_master(const Memory& restored, std::span<const Memory> memories) {
  if (has_master(restored.state.seats)) return restored.state.seats.master;
  for (const Memory& each : memories) {
    if (has_master(each.state.seats)) return each.state.seats.master;
  }
  return std::nullopt;
}

}  // namespace

std::string settle_seats(const settings::ServerConfig& config, const ChannelTable& channels, Past past,
                         std::span<const Memory> memories, const OperatorsWord& word, Memory& restored) {
  seats::SeatState& own = restored.state.seats;
  const Memory* latest = &restored;
  bool was_encrypted = own.is_encrypting();
  bool is_remembered = past == Past::kOfAnotherFeed;
  for (const Memory& each : memories) {
    was_encrypted = was_encrypted || each.state.seats.is_encrypting();
    const auto order =
        std::pair(each.lineage, each.version) <=> std::pair(restored.lineage, restored.version);
    if (each.state.seats.exists() && (each.is_live || std::is_gt(order) || !own.exists())) latest = &each;
    is_remembered = is_remembered || (each.state.first_stamp && each.is_last);
  }
  if (was_encrypted && word.clear_air)
    throw InputError("the feed has been encrypted, which cannot be undone: leave out --clear-air");
  seats::SeatState known = latest->state.seats;
  keep_used_numbers(own, known);
  for (const Memory& each : memories) keep_used_numbers(each.state.seats, known);
  if (past == Past::kWhole && word.seat_list.empty() && was_encrypted == own.is_encrypting()) {
    keep_used_numbers(known, own);
    return {};
  }

  // Otherwise the running servers may be ones that a rebuild or a move had left behind.
  const bool knows_all = past == Past::kWhole && std::ranges::any_of(memories, &Memory::is_live);
  seats::SeatChange change = new_seat_change(config);
  if (word.root && (word.root->has_seats || known.exists() || (!knows_all && !word.seat_list.empty())))
    change.master = seats_master(*word.root);
  if (const auto held = held_master(restored, memories)) change.master = held;
  if (!change.master && known.exists()) {
    throw InputError(
        "a backup does not hold the seats' keys, and no server here has them. Give the feed's root.key as "
        "--root");
  }
  if (!change.master) {
    require_clear_feed(word, knows_all);
    return "The air is clear, since nothing here knows of any seats.\n";
  }
  // A feed that was only prepared must not be encrypted by accident either, since that is for good.
  const bool is_unknown = !was_encrypted && !knows_all && !word.encrypted && !word.clear_air;
  const std::string question =
      "add --encrypted if `kestrel seats encrypt` has ever been run, and --clear-air if the feed was only "
      "prepared";
  if (word.seat_list.empty()) {
    throw InputError(
        "seats may have been cut off since that state. Give the current list of seats as --seats" +
        (is_unknown ? ", and " + question : ""));
  }
  if (is_unknown) throw InputError("nothing here shows whether the air was encrypted: " + question);
  change.encrypts = was_encrypted || word.encrypted;
  change.grants = read_grants(word, channels, latest->channels, past);
  if (!is_remembered) require_used_numbers(word, change.grants);
  require_confirmed_returns(known, change.grants, word.confirmed_returns);
  own = seats::first_seat_state(change, os::wall_now(), known);
  if (!knows_all) count_as_used(own);
  keep_used_numbers(known, own);
  if (!change.encrypts) return "THE AIR IS CLEAR until you run `kestrel seats encrypt`.\n";
  return fmt::format("The air is encrypted. The {} seats get new keys, which air in about {:.0f} s.\n",
                     change.grants.size(), seconds(seats::turn_of_all_seats(own)));
}

}  // namespace kestrel::admin
