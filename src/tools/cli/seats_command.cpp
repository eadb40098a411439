// `kestrel seats`: says who may read an encrypted feed, and writes their files.
#include <fmt/format.h>

#include "base/config/terminal_config.h"
#include "base/os/file.h"
#include "server/seats/key_stream.h"
#include "tools/admin/create_feed.h"
#include "tools/admin/operator_calls.h"
#include "tools/admin/seat_changes.h"
#include "tools/admin/seat_list.h"
#include "tools/admin/word_lists.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

/// A list that takes channels from more seats than this, and from over a tenth, may have been cut short.
constexpr std::size_t kMostUnconfirmedCutOffs = 10;

void require_seats(const seats::SeatState& state) {
  if (!state.exists()) throw InputError("the feed has no seats yet: run `kestrel seats prepare` first");
}

struct Seats {
  std::filesystem::path file;
  std::filesystem::path root_file;
  std::filesystem::path list_file;
  std::filesystem::path folder;
  std::vector<seats::Seat> numbers;
  std::size_t confirmed_cut_offs = 0;
  std::size_t confirmed_returns = 0;
  bool no_wait = false;
  void (Seats::*action)(const settings::ServerConfig&) const = nullptr;

  void declare(CLI::App& app) {
    app.require_subcommand(1);
    const auto add = [&](const char* name, decltype(action) chosen, const char* summary) {
      CLI::App* command = app.add_subcommand(name, summary)->callback([this, chosen] { action = chosen; });
      command->add_option("--config", file, "Any server's server.toml")->required();
      return command;
    };
    add("prepare", &Seats::prepare, "Let a clear feed have seats, so that their files can be sent out")
        ->add_option("--root", root_file, "The feed's root.key")
        ->required();
    CLI::App* applying = add("apply", &Seats::apply, "Commit the whole list of seats. Any other is cut off");
    applying->add_option("list", list_file, "A CSV file of seat, channels and last_day")->required();
    applying->add_option("--confirm-cut-offs", confirmed_cut_offs, "Let this many seats lose channels");
    applying->add_option("--confirm-returns", confirmed_returns,
                         "Let this many seats that were cut off come back");
    CLI::App* issuing = add("issue", &Seats::issue, "Write the files of some seats");
    issuing->add_option("seats", numbers, "Their numbers")
        ->required()
        ->check(CLI::Range(1U, cipher::kLastSeat));
    issuing->add_option("--out", folder, "Each is written to NUMBER/seat.key in this folder")->required();
    add("list", &Seats::list, "Print every seat, as CSV that `apply` takes");
    for (CLI::App* command : {applying, add("encrypt", &Seats::encrypt, "Encrypt a prepared feed, for good")})
      command->add_flag("--no-wait", no_wait, "Do not wait until the new key is in use");
  }

  void prepare(const settings::ServerConfig& config) const {
    admin::require_no_shared_words(admin::live_schema(config));
    const auto mark = [&](const std::filesystem::path& copy) {
      return admin::change_root_key(copy, [&](settings::RootKey& key) {
        if (wire::public_key_of(key.seed) != config.root_key)
          throw InputError(copy.string() + " is the root key of another feed");
        key.has_seats = true;
      });
    };
    const settings::RootKey root = mark(root_file);
    try {
      if (const std::filesystem::path beside = admin::root_key_beside(file); exists(beside)) mark(beside);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "The root.key beside the bundle has not been marked: {}\n", error.what());
    }
    admin::change_seats(config, [&](const seats::SeatState& /*present*/, seats::SeatChange& change) {
      change.master = admin::seats_master(root);
    });
    fmt::print(
        "The feed can have seats. Apply their list, send out their files, and then run `kestrel seats "
        "encrypt`.\n{} now records that, for restores and rebuilds. Replace every other copy of root.key "
        "with it.\n",
        root_file.string());
  }

  void apply(const settings::ServerConfig& config) const {
    const std::vector<seats::Grant> wanted =
        admin::read_seat_list(csv::unpacked_file(list_file), admin::live_schema(config).channels).grants;
    admin::SeatDifference difference;
    const seats::SeatState state = admin::change_seats(config, [&](const seats::SeatState& present,
                                                                   seats::SeatChange& change) {
      require_seats(present);
      admin::require_confirmed_returns(present, wanted, confirmed_returns);
      difference = admin::compare_seats(present, wanted);
      if (difference.losing >
          std::max({kMostUnconfirmedCutOffs, difference.entitled_before / 10, confirmed_cut_offs})) {
        throw InputError(fmt::format(
            "{0} of {1} seats would lose channels, so nothing has been changed. If the list is whole, add "
            "--confirm-cut-offs {0}",
            difference.losing, difference.entitled_before));
      }
      change.grants = difference.grants;
      if (present.heard != 0) change.back_to = seats::day_of(present.heard_at);
    });
    fmt::print("The list has {} seats. {} gain channels, and {} lose some.\n", wanted.size(),
               difference.gaining, difference.losing);
    if (difference.gaining > seats::kMostRecentGrants) {
      fmt::print(
          "So many grants take about {:.0f} s to air. A file that is issued from now on needs no wait.\n",
          seconds(seats::turn_of_all_seats(state)));
    }
    await_key(config, state);
  }

  void encrypt(const settings::ServerConfig& config) const {
    await_key(config,
              admin::change_seats(config, [](const seats::SeatState& present, seats::SeatChange& change) {
                require_seats(present);
                if (present.rows().empty())
                  throw InputError("no terminal could read the feed: run `kestrel seats apply` first");
                change.encrypts = true;
              }));
  }

  void await_key(const settings::ServerConfig& config, const seats::SeatState& state) const {
    if (state.is_settled() || no_wait) return;
    fmt::print("Waiting while a new key airs. The servers go on even if this command ends.\n");
    static_cast<void>(std::fflush(stdout));
    admin::await_seats(config, state);
    fmt::print("The new key is in use.\n");
  }

  void issue(const settings::ServerConfig& config) const {
    const auto [state, lineage] = admin::live_seats(config);
    require_seats(state);
    for (const seats::Seat seat : numbers) {
      const std::filesystem::path path = folder / std::to_string(seat) / config::kSeatFileName;
      os::make_folder(path.parent_path());
      os::write_file(path, as_bytes(config::seat_file_text(config.feed, seat, state.issue(seat, lineage))),
                     os::kPrivateFile);
      fmt::print("Wrote {}{}\n", path.string(),
                 state.package_of(seat).empty() ? ". That seat has no channel at present." : "");
    }
  }

  void list(const settings::ServerConfig& config) const {  // NOLINT(*-convert-member-functions-to-static)
    const seats::SeatState state = admin::live_seats(config).state;
    require_seats(state);
    fmt::print("{}", admin::seat_list_text(state, admin::live_schema(config).channels));
  }

  [[nodiscard]] int run() const {
    (this->*action)(settings::load_server_config(file));
    return 0;
  }
};

const Subcommand<Seats> kSeats("seats", "Say who may read an encrypted feed, and write their files");

}  // namespace
}  // namespace kestrel::cli
