#include "tools/admin/seat_list.h"

#include <gmock/gmock.h>

#include "tools/admin/seat_changes.h"

namespace kestrel::admin {
namespace {

using seats::Grant;

const ChannelTable kSoldChannels{{"shares", "options"}};

std::vector<Grant> seats_in(std::string text) {
  return read_seat_list(csv::whole_text(std::move(text)), kSoldChannels).grants;
}

TEST(SeatList, IsTheSameHoweverItWasSaved) {
  const std::vector<Grant> clean =
      seats_in("seat,channels,last_day\n1,shares options,1970-01-03\n2,*,\n3,,\n");
  EXPECT_EQ(clean, (std::vector<Grant>{{1, ChannelSet::first(2), 2}, {2, ChannelSet::every()}, {3}}));
  EXPECT_EQ(seats_in("\xEF\xBB\xBFLast Day;Customer;Seat;CHANNELS\r\n;B;002;*\r\n;;;\r\n1970-01-03;A; "
                     "1;\"options, shares\"\r\n;C;3;"),
            clean);
  const seats::SeatState state = seats::first_seat_state({.master = seats::Secret{}, .grants = clean}, {});
  EXPECT_EQ(seats_in(seat_list_text(state, kSoldChannels)), clean);
}

TEST(SeatList, CarriesAnyPrefixesOfItsChannels) {
  const ChannelTable channels{{"shares", "options", "bonds"},
                              {{"B", 1}, {"O ,;\"\\=\n\xFF", 1}, {"\\\"1", 1}, {"B", 2, KeyRoute::kFilling}}};
  const seats::SeatState state =
      seats::first_seat_state({.master = seats::Secret{}, .grants = {{1, ChannelSet::first(1)}, {2}}}, {});
  const SeatList list = read_seat_list(csv::whole_text(seat_list_text(state, channels)), kSoldChannels);
  ASSERT_EQ(list.layouts.size(), 1U);
  EXPECT_EQ(list.layouts[0].names, channels.names);
  EXPECT_EQ(KeyRouter(list.layouts[0]), KeyRouter(channels, KeyRoute::kFilling));
}

TEST(SeatList, TakesNoOtherColumnOfThatNameForItsPrefixes) {
  const std::string text = "seat,channels,last_day,prefixes\n1,*,,EQ: FX:\n2,*,\n";
  EXPECT_TRUE(read_seat_list(csv::whole_text(text), kSoldChannels).layouts.empty());
}

TEST(BackedUpSeats, KeepAllButTheirSecrets) {
  seats::SeatState state = seats::first_seat_state({.master = cipher::random_secret(),
                                                    .seed = cipher::random_secret(),
                                                    .grants = {{1, ChannelSet::every()}}},
                                                   {});
  const auto week = [] { return seats::Week(7, cipher::random_secret()); };
  const auto key = [&] { return seats::AirKey{week(), cipher::random_secret()}; };
  state.renewal = {week(), week()};
  state.previous = key();
  state.current = key();
  state.coming = {{key()}};
  seats::SeatState saved = state;
  forget_secrets(saved);
  Bytes bytes;
  Writer out(bytes);
  write_seat_state(out, saved);
  for (const seats::Secret& secret :
       {state.master, state.seed, state.week.secret, state.next_week.secret, state.renewal->week.secret,
        state.renewal->next_week.secret, state.previous->common, state.previous->week.secret,
        state.current->common, state.current->week.secret, state.coming[0].key.common,
        state.coming[0].key.week.secret})
    EXPECT_TRUE(std::ranges::search(bytes, secret).empty());
  Reader in(bytes);
  const seats::SeatState read = seats::read_seat_state(in);
  EXPECT_TRUE(has_master(state) && !has_master(read) && read.is_encrypting());
  EXPECT_TRUE(std::ranges::equal(read.rows(), state.rows()));
}

TEST(SeatList, NamesWhatItCannotRead) {
  for (const auto& [line, words] :
       std::map<std::string, std::string>{{"1,*,", "line 3: seat 1 comes a second time"},
                                          {"0,*,", "a seat from 1"},
                                          {"99999999999,*,", "a seat from 1"},
                                          {",*,", "a seat from 1"},
                                          {"2,bonds,", "'bonds'"},
                                          {"2,*,03/04/2027", "such as 2027-12-31"},
                                          {"2,*,2027-02-30", "such as"},
                                          {"2,shares,,options", "do not fit"},
                                          {"2,shares", "do not fit"}}) {
    EXPECT_THAT([text = "seat,channels,last_day\n1,*,\n" + line] { seats_in(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(words)));
  }
  EXPECT_THROW(seats_in(""), InputError);
  EXPECT_THROW(seats_in("seat,channels,ends\n1,*,2027-01-01\n"), InputError);
}

TEST(SeatList, CutsOffTheSeatsThatItLeavesOut) {
  const seats::SeatState state = seats::first_seat_state(
      {.master = seats::Secret{}, .grants = seats_in("seat,channels,last_day\n2,*,\n4,*,\n6,shares,\n")}, {});
  const SeatDifference difference =
      compare_seats(state, seats_in("seat,channels,last_day\n1,*,\n2,*,\n6,options,\n9,*,\n"));
  EXPECT_EQ(difference.grants, seats_in("seat,channels,last_day\n1,*,\n4,,\n6,options,\n9,*,\n"));
  EXPECT_EQ(difference.gaining, 3U);
  EXPECT_EQ(difference.losing, 2U);
}

}  // namespace
}  // namespace kestrel::admin
