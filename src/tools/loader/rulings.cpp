#include "tools/loader/rulings.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/record/text.h"

namespace kestrel::loader {
namespace {

using loads::FieldSet;

Row defaults_of(const Schema& schema) {
  Row defaults(schema.fields.size());
  if (schema.valuation.empty()) return defaults;
  const nlohmann::json rules = nlohmann::json::parse(schema.valuation);
  for (const std::string rule : {"currency", "multiplier"}) {
    const nlohmann::json given = rules.value("default_" + rule, nlohmann::json());
    const auto field = rules.contains(rule) && rules[rule].is_string() && !given.is_null()
                           ? schema.find(rules[rule].get<std::string>())
                           : std::nullopt;
    if (!field) continue;
    const std::string text = given.is_string() ? given.get<std::string>() : given.dump();
    try {
      defaults[*field] = parse_value(schema.fields[*field], text);
    } catch (const InputError&) {
      defaults[*field] = text;  // The field cannot hold it, so it differs from any value.
    }
  }
  return defaults;
}

}  // namespace

Rulings::Rulings(const SourcedFile& file, const FeedView& feed, const Checks& overruled, LoadSummary& summary)
    : file_(file),
      feed_(feed),
      overruled_(overruled),
      summary_(summary),
      live_fields_(file, feed),
      prices_(fields_of_rules(file.schema, {"price", "previous_close"})),
      price_time_(fields_of_rules(file.schema, {"price_time"})),
      terms_(terms_of_price(file.schema)),
      units_(fields_of_rules(file.schema, {"currency", "multiplier"})),
      split_(fields_of_rules(file.schema, {"action_date"})),
      name_(fields_of_rules(file.schema, {"name"})),
      fields_(file.content.fields),
      defaults_(defaults_of(file.schema)) {
  for (const FieldIndex field : fields_) columns_.set(field);
  for (std::size_t field = 0; field < file.schema.fields.size(); ++field) {
    if (guards_terms() && !columns_[field] && (prices_[field] || price_time_[field] || split_[field]))
      fields_.push_back(static_cast<FieldIndex>(field));
  }
}

std::set<Keep> Rulings::keeps() const {
  if (!file_.lists() || overruled_.contains(Check::kStreams)) return {};
  return live_fields_.keeps(fields_);
}

std::string Rulings::first_of(const FieldSet& fields) const {
  const auto compared = std::ranges::find_if(fields_, [&](FieldIndex it) { return fields[it]; });
  std::size_t first = compared == fields_.end() ? 0 : *compared;
  while (!fields.test(first)) ++first;
  return in_quotes(file_.schema.fields[first].name);
}

Ruling Rulings::rule(std::size_t index, const Row& live, Standing standing) {
  const std::string_view key = file_.content.records.key(index);
  Case it{key, file_.content.records.row(index), live, live_fields_.origins_of(key)};
  const std::size_t columns = file_.content.fields.size();
  for (std::size_t at = 0; at < columns; ++at) it.differing[fields_[at]] = live[at] != it.row[fields_[at]];
  why_.assign(columns, nullptr);
  if (!file_.number) guard_correction(it);
  if (file_.lists() && standing != Standing::kDormant) leave_live_values(it, standing == Standing::kJoining);
  if (guards_terms()) keep_whole(it, standing);
  if (it.overrides) it.ruling.taken = taken_by(it);
  // A value is shown only where the servers are sure to leave it, and not to refuse its key.
  const bool may_show = standing == Standing::kListed && feed_.may_roll(key);
  it.ruling.shown &= may_show ? it.ruling.left : FieldSet();
  for (std::size_t at = 0; at < columns; ++at) {
    LoadSummary::FieldChanges& counts = summary_.fields[at];
    if (it.ruling.left[fields_[at]] && it.differing[fields_[at]] && counts.left++ == 0)
      counts.why_left = *why_[at];
  }
  return it.ruling;
}

// Unless the feed hears that the file has caught up, a later return to the old value passes for a repeat.
std::optional<Ruling> Rulings::ending_corrections(std::size_t index, const Row& live,
                                                  const Ruling& ruling) const {
  const std::string_view key = file_.content.records.key(index);
  if (!file_.lists() || !feed_.may_roll(key)) return {};
  const loads::KeyOrigins origins = live_fields_.origins_of(key);
  FieldSet ended;
  for (std::size_t at = 0; at < file_.content.fields.size(); ++at) {
    const FieldIndex field = fields_[at];
    const loads::Origin origin = origins.of(field);
    ended[field] = origin.kind == loads::Origin::Kind::kCorrected && !ruling.left[field] &&
                   !live_fields_.is_declared(field) && !origin.follows(file_.schema.fields[field], live[at]);
  }
  if (ended.none()) return {};
  Ruling only_those;
  only_those.left = columns_ & ~ended;
  return only_those;
}

/// A time goes with the value that it dates, whoever wrote the time.
Hold Rulings::hold_on(const Case& it, FieldIndex field) const {
  const auto own_hold = [&](FieldIndex of) {
    return live_fields_.hold_on(it.key, it.origins, of, columns_[of] ? &it.row[of] : nullptr);
  };
  Hold hold;
  bool dates_a_change = false;
  for (const FieldIndex dated : live_fields_.dated_by(field)) {
    const Hold other = own_hold(dated);
    if (other.kind > hold.kind) hold = {other.kind, other.why};
    dates_a_change = dates_a_change || (it.differing[dated] && other.kind != Hold::Kind::kLive);
  }
  if (dates_a_change) return hold;
  const Hold own = own_hold(field);
  return own.kind > hold.kind ? own : hold;
}

void Rulings::leave_live_values(Case& it, bool joins) {
  bool is_doubted = false;
  for (std::size_t at = 0; at < file_.content.fields.size(); ++at) {
    const FieldIndex field = fields_[at];
    if (joins && !has_value(it.live[at])) continue;
    const Hold hold = hold_on(it, field);
    if (hold.kind == Hold::Kind::kNone) {
      // The servers would keep a time that a stream has written.
      it.overrides = it.overrides || (it.differing[field] && !live_fields_.dated_by(field).empty() &&
                                      live_fields_.may_be_streamed(it.key, it.origins, field));
    } else if (overruled_.contains(Check::kStreams) ||
               (hold.kind == Hold::Kind::kDoubt && overruled_.contains(Check::kStale))) {
      it.overrides = it.overrides || !overruled_.contains(Check::kStreams);
      it.ruling.settles = it.ruling.settles || (!feed_.state.streams.keys.is_full() &&
                                                live_fields_.may_be_streamed(it.key, it.origins, field));
    } else {
      it.ruling.left.set(field);
      it.ruling.shown[field] = hold.may_lapse && it.differing[field];
      why_[at] = hold.why;
      if (hold.kind != Hold::Kind::kDoubt || !it.differing[field]) continue;
      is_doubted = true;
      if (doubted_.first.empty())
        doubted_.first =
            fmt::format("the file would change {} of {}, which may be live: {}",
                        in_quotes(file_.schema.fields[field].name), in_quotes(it.key), *hold.why);
    }
  }
  if (is_doubted) doubted_.keys.add(it.key);
}

/// Only one column of new values is surely meant to replace live ones.
void Rulings::guard_correction(const Case& it) {
  if (overruled_.contains(Check::kStreams)) return;
  const bool has_several = may_be_of_source();
  const auto undone = std::ranges::find_if(fields_, [&](FieldIndex field) {
    if (!it.differing[field]) return false;
    const loads::Origin origin = it.origins.of(field);
    const bool goes_back = origin.follows(file_.schema.fields[field], it.row[field]);
    if (origin.kind == loads::Origin::Kind::kCorrected) return has_several && goes_back;
    return (has_several || goes_back) && live_fields_.may_be_streamed(it.key, it.origins, field);
  });
  if (undone == fields_.end()) return;
  if (corrected_.first.empty())
    corrected_.first =
        fmt::format("the file fits no source, and as a correction it would replace the live {} of {}",
                    in_quotes(file_.schema.fields[*undone].name), in_quotes(it.key));
  corrected_.keys.add(it.key);
}

FieldSet Rulings::other_terms(const Case& it, const FieldSet& terms) const {
  FieldSet other = it.differing & terms;
  for (std::size_t at = 0; other.any() && at < file_.content.fields.size(); ++at) {
    const FieldIndex field = fields_[at];
    if (!other[field]) continue;
    const Value& before = has_value(it.live[at]) ? it.live[at] : defaults_[field];
    const Value& after = has_value(it.row[field]) ? it.row[field] : defaults_[field];
    // A term that is only filled in or left out contradicts nothing, but no split's date means no split. A
    // publisher may clear the date of one that the files still tell of.
    other[field] = split_[field]
                       ? has_value(before) || !it.origins.of(field).follows(file_.schema.fields[field], after)
                       : has_value(before) && has_value(after) && before != after;
  }
  return other;
}

FieldSet Rulings::kept_prices(const Case& it) const {
  FieldSet kept = it.differing & it.ruling.left;
  for (std::size_t at = 0; at < fields_.size(); ++at)
    kept[fields_[at]] = (kept[fields_[at]] || !columns_[fields_[at]]) && has_value(it.live[at]);
  return kept & prices_;
}

bool Rulings::may_be_price(FieldIndex field) const {
  return file_.schema.fields[field].type == FieldType::kDecimal && !terms_[field];
}

FieldSet Rulings::kept_quotes(const Case& it) const {
  FieldSet kept;
  for (std::size_t at = 0; at < file_.schema.fields.size(); ++at) {
    const auto field = static_cast<FieldIndex>(at);
    kept[field] = may_be_price(field) && !prices_[field] &&
                  (!columns_[field] || (it.differing[field] && it.ruling.left[field])) &&
                  live_fields_.may_be_streamed(it.key, it.origins, field);
  }
  return kept;
}

void Rulings::take_prices(Case& it) const {
  it.ruling.left &= ~(prices_ | price_time_);
  if (kept_prices(it).none() && (it.changing() & prices_).none()) return;
  for (std::size_t at = file_.content.fields.size(); at < fields_.size(); ++at)
    it.ruling.cleared[fields_[at]] = has_value(it.live[at]) && !split_[fields_[at]];
}

void Rulings::take_whole(Case& it) const {
  take_prices(it);
  it.overrides = true;
  for (std::size_t at = 0; at < file_.schema.fields.size(); ++at) {
    const auto field = static_cast<FieldIndex>(at);
    if (!may_be_price(field)) continue;
    it.ruling.left.reset(field);
    if (!columns_[field] && live_fields_.may_be_streamed(it.key, it.origins, field))
      it.ruling.cleared.set(field);
  }
}

FieldSet Rulings::taken_by(const Case& it) const {
  const auto is_streamed = [&](FieldIndex field) {
    return live_fields_.may_be_streamed(it.key, it.origins, field);
  };
  FieldSet taken;
  for (const FieldIndex field : fields_) {
    taken[field] = is_streamed(field) || std::ranges::any_of(live_fields_.dated_by(field), is_streamed) ||
                   hold_on(it, field).kind == Hold::Kind::kLive;
  }
  return taken & ((columns_ & ~it.ruling.left) | it.ruling.cleared);
}

bool Rulings::repeats_itself(const Case& it, FieldIndex field) const {
  return it.origins.of(field).follows(file_.schema.fields[field], it.row[field]);
}

/// Its date may have come in an earlier file than its prices. A bare day lasts, in some zone, into the next.
FieldSet Rulings::pending_split(const Case& it, bool by_tomorrow) const {
  const Duration earliest = (feed_.state.today - std::chrono::days(1)).time_since_epoch();
  const Duration end =
      by_tomorrow ? Duration((feed_.state.today + std::chrono::days(2)).time_since_epoch()) : Duration::max();
  FieldSet pending;
  for (std::size_t at = 0; at < fields_.size(); ++at) {
    const auto* time = split_[fields_[at]] ? std::get_if<std::int64_t>(&it.live[at]) : nullptr;
    pending[fields_[at]] = time != nullptr && Duration(*time) >= earliest && Duration(*time) < end &&
                           !it.origins.of(fields_[at]).may_be_written();
  }
  return pending;
}

/// A file that still lacks a split or an identifier that was published since has nothing against it, unless
/// its price is from before too.
FieldSet Rulings::contradicted(const Case& it, FieldSet kept_terms) const {
  bool goes_back = false;
  for (const FieldIndex field : file_.content.fields)
    goes_back = goes_back || (prices_[field] && it.changing()[field] && repeats_itself(it, field));
  for (const FieldIndex field : file_.content.fields) {
    if (kept_terms[field] && !goes_back && !units_[field] && repeats_itself(it, field))
      kept_terms.reset(field);
  }
  return kept_terms;
}

void Rulings::keep_whole(Case& it, Standing standing) {
  const bool passes_over_news = std::ranges::any_of(fields_, [&](FieldIndex field) {
    return prices_[field] && it.ruling.left[field] && it.differing[field] && !repeats_itself(it, field);
  });
  // A feed may have no identifier but the name. A new name with the old price is only a new spelling.
  const FieldSet other = other_terms(
      it, standing >= Standing::kMarked || passes_over_news ? terms_ | (name_ & ~it.ruling.left) : terms_);
  const FieldSet pending =
      passes_over_news || (it.changing() & prices_).any() ? pending_split(it, !passes_over_news) : FieldSet();
  const FieldSet new_terms =
      (other & ~it.ruling.left) |
      (passes_over_news || (pending.any() && kept_quotes(it).any()) ? pending : FieldSet());
  const bool is_vouched = overruled_.contains(Check::kTerms);
  if (standing == Standing::kDormant) {
    const bool has_price = std::ranges::any_of(
        file_.content.fields, [&](FieldIndex field) { return prices_[field] && has_value(it.row[field]); });
    if (has_price || (new_terms.any() && !is_vouched)) take_prices(it);
    return;
  }
  if (other.none() && new_terms.none()) return;
  FieldSet kept = kept_prices(it);
  if (kept.none()) kept = kept_quotes(it);
  if (new_terms.any() && kept.any()) {
    if (overruled_.contains(Check::kStale)) {
      take_whole(it);
    } else if (!is_vouched) {
      if (with_old_price_.first.empty())
        with_old_price_.first = fmt::format("there is a new {} of {}, but the feed would keep its {}",
                                            first_of(new_terms), in_quotes(it.key), first_of(kept));
      with_old_price_.keys.add(it.key);
    }
  }
  const FieldSet old_terms = is_vouched ? FieldSet() : contradicted(it, other & it.ruling.left);
  if (old_terms.any() && (it.changing() & prices_).any()) {
    if (with_old_terms_.first.empty())
      with_old_terms_.first =
          fmt::format("the file changes {} of {}, but the feed would keep another {} than the file has",
                      first_of(it.changing() & prices_), in_quotes(it.key), first_of(old_terms));
    with_old_terms_.keys.add(it.key);
  }
}

/// One option answers several kinds, so all are told at once.
void Rulings::check() const {
  std::vector<std::string> reasons;
  const auto tell = [&](const Failures& failures, const std::string& advice) {
    const LoadSummary::Keys& keys = failures.keys;
    if (keys.count == 0) return;
    const std::string which =
        keys.count == 1 ? "" : fmt::format(" It is so for {} keys: {}.", keys.count, keys.sample());
    reasons.push_back(fmt::format("{}.{} {}", failures.first, which, advice));
  };
  const std::string stale = option_against(Check::kStale);
  const std::string terms = option_against(Check::kTerms);
  tell(corrected_,
       "If a source's columns have changed, declare them with `kestrel source draft` and `kestrel source "
       "apply`. If it is a correction, give " +
           option_against(Check::kStreams));
  tell(doubted_,
       "In the source, give that column `only_when_listing = true` to keep such values, `false` to replace "
       "them, or `live_prefixes` to keep those of some keys. To replace them this once, give " +
           stale);
  tell(with_old_price_,
       fmt::format("If the feed's prices are from before the change, give {}, and such keys get the file's "
                   "prices and no others. If they allow for it, give {} in its place",
                   stale, terms));
  tell(with_old_terms_,
       "Mend the one that is wrong. If the file's prices are right beside the feed's values, give " + terms);
  if (reasons.empty()) return;
  throw LoadRefused(
      corrected_.keys.count + doubted_.keys.count > 0 ? Objection::kMayBeLive : Objection::kTornPrice,
      fmt::to_string(fmt::join(reasons, "\nAlso, ")));
}

}  // namespace kestrel::loader
