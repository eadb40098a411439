// `kestrel value`: what a holdings file is worth, at one version.
#include "base/http/form_data.h"
#include "base/record/basics.h"
#include "terminal/http/json_forms.h"
#include "tools/cli/answer_csv.h"
#include "tools/cli/answer_text.h"
#include "tools/cli/daemon_replies.h"
#include "tools/cli/subcommand.h"
#include "tools/cli/terminal_flags.h"

namespace kestrel::cli {
namespace {

constexpr int kPartialStatus = 4;
constexpr std::size_t kMostScreenRows = 200;

/// Puts the file's name before whatever is wrong with it. Keeps a copy of its text, since it may be a pipe.
template <class Parse>
auto from_file(const std::string& file, std::string& copy, const Parse& parse) {
  try {
    return parse([&copy, source = csv::unpacked_file(file)] {
      const std::string_view piece = source();
      copy += piece;
      return piece;
    });
  } catch (const InputError& error) {
    throw InputError(file + ": " + error.what());
  }
}

struct ValuePortfolio {
  TerminalFlags terminal_flags;
  AnswerFlags flags;
  std::string file;
  std::string alias_file;
  valuation::HoldingsOptions file_options;
  valuation::ValuerOptions options;
  http::Form texts;  ///< Of the files, for a daemon.
  Duration parsing{};

  void declare(CLI::App& app) {
    app.add_option("file", file, "The holdings: a CSV file with symbols and quantities")->required();
    terminal_flags.declare(app);
    flags.declare(app);
    app.add_option("--aliases", alias_file, "A CSV file of spellings and the feed's keys for them");
    app.add_option("--key-column", file_options.key_column, "The symbols' column, by header or number");
    app.add_option("--quantity-column", file_options.quantity_column,
                   "The quantities' column, by header or number. A+B adds up two");
    app.add_option("--ignore-columns", file_options.ignore_columns,
                   "Columns to leave unread, separated by commas");
    app.add_option("--only", file_options.only, "COLUMN=VALUE: skip the rows that have another value there");
    app.add_option("--decimal-mark", file_options.decimal_mark,
                   "'.' or ',', where the quantities do not tell");
    app.add_option("--encoding", file_options.encoding, "The file's encoding, if it is not UTF-8");
    app.add_option("--price", options.prices, "Price fields in order of choice, instead of the feed's")
        ->delimiter(',')
        ->allow_extra_args(false);
    app.add_option("--currency", options.currency, "Convert the totals to this, at the same version's rates");
    app.add_flag("!--no-names", options.names, "Do not collect the instruments' names");
  }

  [[nodiscard]] valuation::Portfolio load() {
    const valuation::Aliases aliases = alias_file.empty()
                                           ? valuation::Aliases()
                                           : from_file(alias_file, texts["aliases"], valuation::read_aliases);
    return from_file(file, texts["holdings"], [&](csv::TextSource text) {
      return valuation::read_holdings(std::move(text), file_options, aliases);
    });
  }

  [[nodiscard]] std::string text_of(const valuation::ValuationUpdate& update,
                                    const valuation::Portfolio& portfolio) const {
    if (!update.valuation) return flags.text_of(update.progress);
    if (flags.json) return http::to_json(*update.valuation, portfolio);
    if (flags.csv) {
      std::string rows = to_csv(*update.valuation);
      std::cerr << summarise(*update.valuation, flags.dated()) << '\n';
      return rows;
    }
    if (!flags.watch) return describe(*update.valuation, portfolio, flags.dated());
    return flags.fills_screen() ? describe(*update.valuation, portfolio, flags.dated(), kMostScreenRows)
                                : summarise(*update.valuation, flags.dated());
  }

  [[nodiscard]] DaemonCall daemon_call() const {
    DaemonCall call{flags.watch ? "/v1/value/watch" : "/v1/value",
                    {{"key_column", file_options.key_column},
                     {"quantity_column", file_options.quantity_column},
                     {"ignore_columns", file_options.ignore_columns},
                     {"only", file_options.only},
                     {"decimal_mark", file_options.decimal_mark},
                     {"encoding", file_options.encoding},
                     {"currency", options.currency},
                     {"names", options.names ? "1" : "0"}}};
    for (const std::string& price : options.prices) call.query.emplace_back("price", price);
    std::tie(call.content_type, call.body) = http::encode_form(texts);
    call.parsing = parsing;
    return call;
  }

  [[nodiscard]] int ask(const DaemonClient& daemon, const valuation::Portfolio& portfolio) const {
    const auto format = [&](const std::string& json) {
      return flags.json ? json : text_of({.valuation = valuation_from_json(json, portfolio)}, portfolio);
    };
    if (flags.watch) return flags.until_stopped(daemon, daemon_call(), format);
    return flags.in_pieces([&](const Wait& wait, const AnswerFlags::Print& print) {
      const std::string json = daemon.ask(daemon_call(), wait, options.at);
      const valuation::ValuationUpdate update{.valuation = valuation_from_json(json, portfolio)};
      print(flags.json ? older_by(json, BootClock::now() - update.valuation->stamp.given)
                       : text_of(update, portfolio));
      return update.valuation->partial() ? kPartialStatus : 0;
    });
  }

  int run() {
    options.at = flags.pinned_time();
    const BootTime begun = BootClock::now();
    valuation::Portfolio portfolio = load();
    parsing = BootClock::now() - begun;
    if (const auto daemon = flags.find_daemon(terminal_flags)) return ask(*daemon, portfolio);
    const std::unique_ptr<Terminal> terminal = terminal_flags.open();
    valuation::Valuer valuer(*terminal, std::move(portfolio), options);
    if (!flags.watch) {
      return flags.once([&](const Wait& wait) {
        const valuation::ValuationUpdate update{.valuation = valuer.value(wait)};
        return std::pair(text_of(update, valuer.portfolio()),
                         update.valuation->partial() ? kPartialStatus : 0);
      });
    }
    return flags.until_stopped(*terminal, [&](const Wait& wait) -> std::optional<AnswerFlags::Update> {
      const std::optional<valuation::ValuationUpdate> update = valuer.next(wait);
      if (!update) return {};
      return {{text_of(*update, valuer.portfolio()), update->valuation.has_value()}};
    });
  }
};

const Subcommand<ValuePortfolio> kValue("value", "Value a portfolio file from the air, at one version");

}  // namespace
}  // namespace kestrel::cli
