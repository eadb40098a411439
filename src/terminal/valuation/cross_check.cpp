#include "terminal/valuation/cross_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/record/text.h"
#include "terminal/valuation/naming.h"
#include "terminal/valuation/rough_rates.h"
#include "terminal/valuation/security_name.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::valuation {
namespace {

/// How far a line's value may be from its quantity times its price: the two may be of different moments.
constexpr double kMostDrift = 1.1;
/// A figure that is this near to the feed's value bears the reading of its line out.
constexpr double kNear = 2;
/// A share whose price has fallen or risen this many times may have been split, so that its quantity is out
/// of date.
constexpr double kMostFall = 1.8;
constexpr double kMostRise = 2.8;
/// A purchase may be any distance below today's price, but a hundredfold is a multiplier.
constexpr double kMostRiseSincePurchase = 50;
/// A price or a value that is this many times off is taken for a misreading.
constexpr double kMostMove = 8;
/// A factor that is this near to a round one is taken to be it.
constexpr double kMostRounding = 1.002;
constexpr double kHalfCent = 0.005;
/// How far a line's price or value may be from the feed's, for each Likeness.
constexpr std::array kMostUnlike = {1.25, 1.25, 1.05, 1.002};
/// Most bonds are priced within this factor of 100 percent.
constexpr double kFarthestFromPar = 1.7;
/// Within this factor of 100 percent, a bond's price could be its issuer's share's by chance.
constexpr double kUsualFromPar = 1.2;
/// A fund of bonds seldom moves more in a day, or in a month.
constexpr double kDaysMove = 1.01;
constexpr double kMonthsMove = 1.05;

double times_apart(double left, double right) { return std::max(left / right, right / left); }

/// One valued line, on the assumption that the file gives its amounts in `reported`, or in each line's own
/// currency if that is empty.
class Comparison {
 public:
  Comparison(const Position& position, std::string_view reported)
      : position_(position),
        stated_(position.holding->stated),
        currency_(holdings_file::currency_code(position.currency)),
        value_(std::abs(position.value->approximate())),
        price_(std::abs(position.price->approximate())),
        multiplier_(position.multiplier ? position.multiplier->approximate() : 1) {
    if (!stated_.value_currency.empty()) reported = stated_.value_currency;
    converted_ = !reported.empty() && !currency_.empty() && reported != currency_;
    if (converted_) rate_ = rough_rate(currency_, reported).value_or(1);
    if (converted_ && stated_.value_currency.empty() && rate_may_hide_multiplier()) {
      converted_ = false;
      rate_ = 1;
    }
  }

  /// Empty if there is none.
  [[nodiscard]] std::string doubt() const {
    if (value_ == 0) return {};
    if (std::string reason = contradiction(); !reason.empty()) return reason;
    if (has_negative_value()) {
      return fmt::format(
          "a negative figure may be its value, but the quantity is positive. Write it with a minus, or give "
          "--ignore-columns '{}'",
          stated_.unread_columns);
    }
    if (std::string reason = identity_doubt(); !reason.empty()) return reason;
    if (is_borne_out()) return {};
    if (lacks_multiplier())
      return "a contract or a bond, and neither the feed nor the file gives its multiplier";
    if (!stated_.question.empty()) return stated_.question;
    const auto is_price = [&](const UnreadFigure& figure) {
      return figure.may_be_price && std::ranges::any_of(figure.sizes, [&](double size) {
               return is_near_price(size, figure.is_whole ? kMostDrift : kMostMove);
             });
    };
    // A quantity that is no multiple of the lot's size must count lots, as the feed's multiplier does.
    const auto is_multiplier = [&](const UnreadFigure& figure) {
      return figure.is_lot_size && figure.sizes[0] == multiplier_ &&
             std::fmod(position_.holding->quantity.approximate(), multiplier_) != 0;
    };
    if (std::ranges::all_of(stated_.unread, [&](auto& one) { return is_price(one) || is_multiplier(one); }))
      return {};
    return fmt::format(
        "the feed gives {}, and no figure in the row bears that out. If the others do not matter, give "
        "--ignore-columns '{}'",
        position_.value->grouped(2), stated_.unread_columns);
  }

 private:
  [[nodiscard]] bool is_round() const {
    return std::fmod(position_.holding->quantity.approximate(), 1000) == 0;
  }

  [[nodiscard]] bool is_fund_by_price() const {
    return stated_.may_be_fund && stated_.likeness < Likeness::kClose && stated_.price &&
           !has_price_of_bond() && is_near_price(*stated_.price, is_round() ? kDaysMove : kMonthsMove);
  }

  [[nodiscard]] bool has_price_of_bond() const {
    return stated_.price && times_apart(*stated_.price, 100) <= kUsualFromPar;
  }

  [[nodiscard]] bool lacks_multiplier() const {
    const bool is_assumed = position_.multiplier_is_missing && multiplier_ == 1 && !stated_.multiplier;
    const bool is_near_par = stated_.may_be_nominal && times_apart(price_, 100) < kFarthestFromPar;
    return (!position_.multiplier || is_assumed) &&
           ((stated_.is_contract && !is_fund_by_price() && !is_fund_by_name()) || is_near_par ||
            cost_shows_multiplier());
  }

  [[nodiscard]] std::string identity_doubt() const {
    if (stated_.needs_name() && position_.lacks_name)
      return "only the feed's name for it can tell a fund from a bond, and that is not in hand";
    if (!stated_.identity_question.empty() && !is_fund_by_name() && !shows_its_security())
      return stated_.identity_question;
    if (std::string reason = kind_doubt(); !reason.empty()) return reason;
    if (!shows_identity() && holdings_file::is_named_otherwise(*position_.holding, position_.matched_name)) {
      return fmt::format("{} may not be the feed's {}. Give an alias by name",
                         in_quotes(position_.holding->name), position_.holding->key);
    }
    if (!is_abroad()) return {};
    const std::string home = stated_.home_currency == "$" ? "USD" : stated_.home_currency;
    if (shows_identity() || (!converted_ && shows_identity(rough_rate(home, currency_).value_or(1))))
      return {};
    return fmt::format("the feed's {} is in {}, and this line seems to trade in {}. Give an alias",
                       position_.holding->key, currency_, stated_.home_currency);
  }

  /// A line with no value may be a bond, a coin or a future that has the ticker of a share.
  [[nodiscard]] std::string kind_doubt() const {
    if (stated_.value) return {};
    const std::string& name = position_.matched_name;
    const auto doubt = [&](std::string_view sign) {
      return fmt::format(
          "by its {}, this may be another security than the feed's {}. Give an alias by name, or the line's "
          "value",
          sign, position_.holding->key);
    };
    if (stated_.is_corporate_debt && holdings_file::names_company(name)) return doubt("class");
    if (stated_.may_be_coin && !shows_identity() &&
        (holdings_file::may_name_fund(name) ||
         std::ranges::any_of(holdings_file::words_of(name), holdings_file::is_legal_form)))
      return doubt("likeness to a coin");
    return cost_is_anothers() ? doubt("cost") : "";
  }

  /// Few shares lose so much, and a contract may.
  [[nodiscard]] bool cost_is_anothers() const {
    return stated_.cost_is_by_unit && stated_.cost && !stated_.price && !stated_.is_contract &&
           multiplier_ == 1 && !holdings_file::has_digit(position_.holding->key) &&
           *stated_.cost > kMostMove * value_ * rate_ &&
           *stated_.cost > kMostRiseSincePurchase * std::ranges::max(prices());
  }

  [[nodiscard]] bool is_abroad() const {
    if (stated_.home_currency.empty() || !stated_.currency.empty() || currency_.empty()) return false;
    if (stated_.home_currency != "$")
      return stated_.home_currency != (currency_ == "GBX" ? "GBP" : currency_);
    return !currency_.ends_with('D') &&
           !holdings_file::is_one_of(currency_, {"ARS", "BRL", "CLP", "COP", "MXN"});
  }

  [[nodiscard]] bool is_classed_as_debt() const {
    return stated_.likeness == Likeness::kAssumed && !stated_.identity_question.empty();
  }

  /// A name never outweighs the line's figures, and one that a company could have needs their support.
  [[nodiscard]] bool is_fund_by_name() const {
    if (!stated_.is_only_classed) return false;
    if (holdings_file::names_fund(position_.matched_name, *position_.holding)) {
      const bool is_like_bond = is_round() && has_price_of_bond() && !stated_.may_be_fund && !stated_.value;
      const double most = is_like_bond ? kMonthsMove : kMostUnlike.front();
      return stated_.price ? is_near_price(*stated_.price, most)
                           : !stated_.value || is_value(*stated_.value, most);
    }
    return holdings_file::may_name_fund(position_.matched_name) && stated_.price && !has_price_of_bond() &&
           !is_round() && is_near_price(*stated_.price, kMonthsMove);
  }

  /// Where only a class speaks of bonds, a value that is the quantity times the price is no bond's. Without
  /// figures or the feed's name, a fund is assumed.
  [[nodiscard]] bool shows_its_security() const {
    if (stated_.needs_name() &&
        !holdings_file::is_one_of(position_.matched_name, {"", position_.holding->key}))
      return false;
    const bool has_figures = stated_.price || stated_.value || stated_.cost.value_or(0) != 0;
    return (is_classed_as_debt() && (stated_.implied_multiplier || !has_figures)) || shows_identity();
  }

  /// A bond's price in percent may well be near its issuer's share's, so only its value counts. The line's
  /// figures are multiplied by `rate`.
  [[nodiscard]] bool shows_identity(double rate = 1) const {
    const double most = kMostUnlike.at(static_cast<std::size_t>(stated_.likeness));
    const auto is_price = [&](double size, double slack) { return is_near_price(size * rate, slack); };
    const auto is_worth = [&](double size, double slack) {
      return times_apart(value_ * rate_, size * rate) < slack;
    };
    const auto is_either = [&](double size, double slack) {
      return is_worth(size, slack) || (!stated_.is_contract && is_price(size, slack));
    };
    if (stated_.value) return stated_.price ? is_price(*stated_.price, most) : is_worth(*stated_.value, most);
    if (is_fund_by_price()) return true;
    const double since_purchase = stated_.likeness < Likeness::kClose ? kMostRise : most;
    if (stated_.price && !stated_.is_contract) {
      if (is_classed_as_debt() && has_price_of_bond()) return is_price(*stated_.price, kDaysMove);
      return is_price(*stated_.price, stated_.price_may_be_cost ? since_purchase : most);
    }
    return (stated_.cost && stated_.likeness < Likeness::kClose && is_either(*stated_.cost, kMostRise)) ||
           std::ranges::any_of(stated_.unread, [&](const UnreadFigure& figure) {
             return !figure.is_whole &&
                    (is_either(figure.sizes[0], most) || is_either(figure.sizes[1], most));
           });
  }

  /// A currency that is only guessed must not explain what a multiplier would explain as well.
  [[nodiscard]] bool rate_may_hide_multiplier() const {
    const auto is_hundredfold = [](double left, double right) {
      return times_apart(times_apart(left, right), 100) < kMostRounding;
    };
    if (times_apart(rate_, 1) < kRateSlack) return false;
    if (stated_.is_contract && !position_.multiplier) return true;
    // Pence are a hundredth by right.
    return stated_.implied_multiplier && is_hundredfold(*stated_.implied_multiplier, multiplier_) &&
           !is_hundredfold(rate_, 1);
  }

  [[nodiscard]] bool has_negative_value() const {
    return std::ranges::any_of(
               stated_.unread,
               [&](const UnreadFigure& figure) { return figure.is_negative && bears_out(figure); }) &&
           std::ranges::none_of(stated_.unread, [&](const UnreadFigure& figure) {
             return !figure.is_negative && figure.is_named_value && bears_out(figure);
           });
  }

  [[nodiscard]] std::string contradiction() const {
    const auto differs = [&](const std::string& feeds, double files) {
      return fmt::format(
          "the feed gives {}, but the file says {:.2f}. Give an alias, or --ignore-columns '{}'", feeds,
          files, *stated_.figure_columns);
    };
    if (!stated_.value) {
      return !stated_.price || is_earlier_price(*stated_.price)
                 ? ""
                 : differs("a price of " + position_.price->text(), *stated_.price);
    }
    const double moved = times_apart(value_ * rate_, *stated_.value);
    if (stated_.implied_multiplier && !multiplier_fits(moved)) {
      return fmt::format(
          "the file's value is {:.4g} times its quantity and price, but the feed's multiplier is {}",
          *stated_.implied_multiplier, multiplier_);
    }
    const double rise = value_ * rate_ / *stated_.value;
    const bool is_earlier = may_move(rise) || (converted_ && !stated_.price && moved < kRateSlack) ||
                            (stated_.price && is_earlier_price(*stated_.price));
    return moved < kMostMove && is_earlier ? "" : differs(position_.value->grouped(2), *stated_.value);
  }

  /// Whether the market alone is likely to have multiplied the price by this. A contract's moves far.
  [[nodiscard]] bool may_move(double rise) const {
    constexpr std::size_t kLongestOfShare = 12;
    if (stated_.is_contract || multiplier_ != 1 || position_.holding->key.size() > kLongestOfShare)
      return times_apart(rise, 1) < kMostMove;
    if (stated_.price_may_be_cost && !stated_.value)
      return rise * kMostMove > 1 && rise < kMostRiseSincePurchase;
    return rise * kMostFall > 1 && rise < kMostRise;
  }

  [[nodiscard]] std::array<double, 3> prices() const {
    const bool has_pence = holdings_file::is_one_of(currency_, {"GBP", "ZAR", "ILS"});
    return {price_, price_ * rate_, price_ * (has_pence ? 100 : 1)};
  }

  [[nodiscard]] bool is_earlier_price(double price) const {
    return std::ranges::any_of(prices(), [&](double now) { return may_move(now / price); });
  }

  [[nodiscard]] bool multiplier_fits(double moved) const {
    const double implied = *stated_.implied_multiplier;
    if (converted_ && times_apart(implied, multiplier_ * rate_) < kRateSlack) return true;
    const double apart = times_apart(implied, multiplier_);
    // If the stated value is, to the cent, that of another whole number of units, then the quantity is wrong:
    // a price does not drift so exactly.
    const double held = std::abs(position_.holding->quantity.approximate());
    const double units = held * implied / multiplier_;
    const double each = *stated_.value / units;
    const bool is_other_count =
        each >= 1 && std::abs(units - held) > 0.5 && std::abs(units - std::round(units)) * each < kHalfCent;
    // A file may quote in pence what the feed quotes in pounds. The values then agree after all.
    return (apart < kMostDrift + 0.5 / *stated_.value && !is_other_count) ||
           (apart > kMostDrift && moved < std::sqrt(apart) && !is_other_count) ||
           (apart > kMostMove && moved < kNear);
  }

  /// A share may have risen a hundredfold, but what has a number for a symbol is more likely a bond or an
  /// option.
  [[nodiscard]] bool cost_shows_multiplier() const {
    if (!stated_.cost || is_near_price(*stated_.cost, kMostMove)) return false;
    const double apart = times_apart(times_apart(value_ * rate_, *stated_.cost), 100);
    // A bond under its issuer's ticker is in round thousands, and cost about as many dollars.
    const double units = std::abs(position_.holding->quantity.approximate());
    return holdings_file::has_digit(position_.holding->key)
               ? apart < kNear
               : std::fmod(units, 1000) == 0 && times_apart(units, *stated_.cost) < kMostDrift &&
                     times_apart(price_, 1) > kMostMove;
  }

  [[nodiscard]] bool is_near_price(double price, double most) const {
    return std::ranges::any_of(prices(), [&](double now) { return times_apart(now, price) < most; });
  }

  [[nodiscard]] bool is_value(double size, double most) const {
    return times_apart(value_ * rate_, size) < (converted_ ? kRateSlack : most) ||
           (stated_.price && times_apart(value_ / price_ * *stated_.price, size) < kMostDrift);
  }

  [[nodiscard]] bool bears_out(const UnreadFigure& figure) const {
    // A price must not pass for the value of one or two units.
    return figure.may_be_value && std::ranges::any_of(figure.sizes, [&](double size) {
             return is_value(size, figure.is_whole ? kMostDrift : kMostFall) &&
                    (!figure.may_be_price || times_apart(value_, price_) > kNear * kNear ||
                     !is_near_price(size, kNear));
           });
  }

  /// Comes after contradiction(). A contract's row has many figures, and one may fit by chance.
  [[nodiscard]] bool is_borne_out() const {
    if (stated_.value) return stated_.implied_multiplier || is_value(*stated_.value, kNear);
    return std::ranges::any_of(stated_.unread, [&](const UnreadFigure& figure) {
      return (figure.is_named_value || !lacks_multiplier()) && bears_out(figure);
    });
  }

  const Position& position_;
  const Stated& stated_;
  std::string currency_;
  double value_;
  double price_;
  double multiplier_;
  bool converted_ = false;
  double rate_ = 1;
};

bool is_priced(const Position& position) { return position.price && position.value; }

/// A file in several currencies may give all its values in one without naming it. This is the one that leaves
/// the fewest lines in doubt, or none if the lines' own do as well.
std::string reporting_currency(const std::vector<Position>& positions) {
  constexpr std::size_t kMostLinesAsked = 1000;
  std::set<std::string> currencies;
  for (const Position& position : positions) {
    if (rough_rate(position.currency, "USD")) currencies.insert(position.currency);
  }
  if (currencies.size() < 2) return {};
  currencies.insert({"", "USD"});
  return std::ranges::min(currencies, {}, [&](const std::string& currency) {
    std::size_t doubts = 0;
    for (std::size_t at = 0; at < positions.size(); at += positions.size() / kMostLinesAsked + 1)
      doubts += is_priced(positions[at]) && !Comparison(positions[at], currency).doubt().empty() ? 1 : 0;
    return doubts;
  });
}

double rough_value(const Position& position, std::string_view currency) {
  return position.value->approximate() * rough_rate(position.currency, currency).value_or(1);
}

void doubt(Position& position, std::string problem) {
  position.problem = std::move(problem);
  if (!position.problem.empty()) position.value.reset();
}

/// Each weight implies a value for the whole. A line with no value of its own must agree with the others on
/// it.
void compare_weights(std::vector<Position>& positions) {
  constexpr double kLeastShare = 0.001;  // Below it, a weight is mostly rounding.
  double sum = 0;
  for (const Position& position : positions) sum += position.holding->stated.weight.value_or(0);
  std::vector<std::pair<double, Position*>> wholes;
  for (Position& position : positions) {
    const double weight = position.holding->stated.weight.value_or(0);
    if (position.value && position.value->sign() != 0 && weight > kLeastShare * sum)
      wholes.emplace_back(std::abs(rough_value(position, "USD")) / weight, &position);
  }
  if (wholes.empty()) return;
  std::ranges::sort(wholes);
  const double usual = wholes[(wholes.size() - 1) / 2].first;
  for (const auto& [whole, position] : wholes) {
    const Stated& stated = position->holding->stated;
    if (is_priced(*position) && !stated.value && times_apart(whole, usual) >= kMostMove) {
      doubt(*position, fmt::format("the feed gives {}, which does not fit its weight. Give an alias, or "
                                   "--ignore-columns for the weights",
                                   position->value->grouped(2)));
    }
  }
}

/// Nothing shows which line is at fault, or whether one is missing.
void compare_total(std::vector<Position>& positions, const StatedTotal& total) {
  constexpr double kMostDifference = 0.02;
  std::set<std::string> currencies;
  double sum = 0;
  for (const Position& position : positions) {
    if (!position.value) return;  // The total is partial already.
    if (position.currency != "$") currencies.insert(position.currency);
    sum += position.value->approximate();
  }
  if (!holdings_file::is_one_of(total.currency, {"", "$"})) currencies.insert(total.currency);
  if (currencies.size() < 2 && std::abs(sum - total.amount) <= kMostDifference * std::abs(sum)) return;
  for (Position& position : positions) {
    doubt(position,
          fmt::format("the feed's prices do not give the total of {:.2f} on line {}. If it does not "
                      "matter, delete that row",
                      total.amount, total.line));
  }
}

}  // namespace

void cross_check(std::vector<Position>& positions, const std::vector<StatedTotal>& totals, Timestamp time) {
  const std::string reported = reporting_currency(positions);
  for (Position& position : positions) {
    if (is_priced(position)) doubt(position, Comparison(position, reported).doubt());
    const Stated& stated = position.holding->stated;
    if (position.value && stated.vests_at > time.time_since_epoch().count()) {
      doubt(position, fmt::format("it may have yet to vest. If it is held, give --ignore-columns '{}'",
                                  stated.vesting_column));
    }
  }
  compare_weights(positions);
  for (const StatedTotal& total : totals) compare_total(positions, total);
}

}  // namespace kestrel::valuation
