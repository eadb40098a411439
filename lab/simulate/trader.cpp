#include "lab/simulate/trader.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::size_t kMostErrands = 5;
/// More than a terminal keeps current after their reads have closed.
constexpr std::size_t kKeysThatCrowdOut = 2500;

constexpr std::array<const char*, 3> kAnswerNames{"declared answers", "prefix answers", "pinned answers"};

}  // namespace

void Trader::browse(const Schema& schema, Time now, Duration step) {
  if (!errands_.empty() && dice_.happens(step, patience_)) errands_.back().steps = 0;
  if (searched_ != nullptr) search_across_sections(now);
  if (searched_ == nullptr && dice_.happens(step, 1s)) change_view(schema, now);
  for (auto left = step / 1ms; left > 0 && !traffic_.expired().empty(); --left) glance(now);
  if (!dice_.happens(step, between_errands_)) return;
  if (errands_.size() < kMostErrands) {
    errands_.push_back(
        plan(dice_.pick({Kind::kDeclared, Kind::kDeclared, Kind::kPrefix, Kind::kPinned, Kind::kPinned}),
             schema, now));
  } else if (dice_.chance(0.2)) {
    errands_.front().steps = 0;  // Gives up, in whatever state the read is.
  }
}

void Trader::glance(Time now) {
  core::Query query{.keys = {traffic_.key(traffic_.expired()[dice_.below(traffic_.expired().size())])}};
  for (std::size_t left = dice_.below(3); left > 0; --left)
    query.keys.push_back(traffic_.key(traffic_.any_number(dice_)));
  const core::ReadId read = desk_.open(query);
  if (std::holds_alternative<core::CoreAnswer>(desk_.ask(read, now))) ++tally_["answers about expired keys"];
  desk_.close(read);
}

void Trader::change_view(const Schema& schema, Time now) {
  const auto errand = std::ranges::find_if(errands_, [](const Errand& each) {
    return each.kind == Kind::kDeclared && each.waiting && each.steps > 0;
  });
  if (errand == errands_.end() || errands_.size() > kMostErrands) return;
  desk_.close(*std::exchange(errand->read, std::nullopt));
  for (std::size_t number = 0; number < kKeysThatCrowdOut;) {
    core::Query others;
    while (others.keys.size() < 50) others.keys.push_back(fmt::format("?{}", number++));
    desk_.close(desk_.open(others));
  }
  // Fewer fields first, while copies for the dropped read may still be waiting, and later all of them.
  errands_.push_back({.query = {.keys = errand->query.keys}, .next_ask = now + dice_.span(1s, 10s)});
  errand->query.fields = {schema.fields_of(kFirstGroup).front().name};
  errand->waiting = false;
  errand->steps = 60;
  errand->next_ask = now + 50ms;
  ++tally_["waiting reads changed to fewer fields"];
}

Trader::Errand Trader::plan(Kind kind, const Schema& schema, Time now) {
  Errand errand{.kind = kind, .query = draw_query(kind, schema), .steps = dice_.count(1, 60)};
  if (searched_ == nullptr && kind != Kind::kDeclared && desk_.settings().cache_bytes >= kAmpleCacheBytes &&
      dice_.chance(0.4)) {
    // The whole feed, so that no wrong page can lie unseen.
    errand = {.kind = kind, .query = {.prefix = "", .limit = 30'000}};
  }
  if (kind != Kind::kPinned) return errand;
  errand.steps = 2 + dice_.below(3);
  errand.query.pin = desk_.pin(draw_start(now), now);
  if (!insisting_ && dice_.chance(0.3)) errand.next_ask = now + dice_.span(10ms, 10s);
  return errand;
}

core::PinStart Trader::draw_start(Time now) {
  if (dice_.chance(0.3)) return {.time = kBeginning + now + dice_.up_to(10s) - 3s};
  return {.with_first_answer = dice_.chance(0.3)};
}

core::Query Trader::draw_query(Kind kind, const Schema& schema) {
  // Small enough that no cache may refuse all the errands together.
  const std::size_t most =
      std::clamp<std::size_t>(desk_.settings().cache_bytes / 40 / (traffic_.record_bytes() + 600), 1, 300);
  core::Query query{.limit = dice_.count(1, most), .watch = kind != Kind::kPinned && dice_.chance(0.3)};
  const std::size_t first = traffic_.any_number(dice_);
  if (searched_ != nullptr) {
    make_search(query);
  } else if (kind == Kind::kPrefix || (kind == Kind::kPinned && dice_.chance(0.4))) {
    query.prefix = traffic_.key(first).substr(0, dice_.below(9));
    if (dice_.chance(0.3)) query.after = traffic_.key(first);
    if (dice_.chance(0.2)) query.start = traffic_.key(traffic_.any_number(dice_));
    if (dice_.chance(0.2)) query.end = traffic_.key(traffic_.any_number(dice_));
  } else if (!last_keys_.empty() && dice_.chance(0.5)) {
    query.keys = last_keys_;  // Most likely for other fields, while the terminal still tracks them.
  } else {
    const bool neighbours = dice_.chance(0.3);
    for (std::size_t index = 0; index < query.limit; ++index) {
      query.keys.push_back(traffic_.key(neighbours ? first + index : traffic_.any_number(dice_)));
    }
    if (dice_.chance(0.1)) query.keys.emplace_back(dice_.pick({"!", "~"}));
    last_keys_ = query.keys;
  }
  if (dice_.chance(0.5)) return query;
  query.fields.emplace();
  for (std::size_t left = dice_.below(4); left > 0; --left) {
    query.fields->push_back(schema.fields[dice_.below(schema.fields.size())].name);
  }
  return query;
}

void Trader::make_search(core::Query& query) {
  const Chronicle& chronicle = searched_->rbegin()->second;
  const std::vector<Field>& fields = traffic_.first_schema().fields;
  const auto any_row = [&] {
    // A record that has just changed or gone is the likeliest to be missed.
    const Version version = chronicle.head() - std::min<Version>(chronicle.head(), dice_.count(1, 200) - 1);
    Row row;
    for (int tries = 0; tries < 10 && row.empty(); ++tries)
      row = chronicle.row(traffic_.key(traffic_.any_number(dice_)), version);
    row.resize(fields.size());
    return row;
  };
  const Row sought = any_row();
  const std::string key = format_value(fields[kKeyField], sought[kKeyField]);
  query.prefix = key.substr(0, dice_.chance(0.3) ? 0 : dice_.below(9));
  if (dice_.chance(0.2)) query.start = traffic_.key(traffic_.any_number(dice_));
  for (std::size_t left = dice_.below(4); left > 0; --left) {
    const std::size_t field = dice_.below(fields.size());
    if (!has_value(sought[field]) || fields[field].type == FieldType::kTimestamp) continue;
    Match& match = query.where.emplace_back(Match{{fields[field].name}});
    match.word_start = fields[field].type == FieldType::kText && dice_.chance(0.3);
    for (const Row& row : {sought, dice_.chance(0.3) ? any_row() : sought}) {
      const std::string spelled = format_value(fields[field], row[field]);
      if (!spelled.empty())
        match.values.push_back(match.word_start ? spelled.substr(0, dice_.count(1, 8)) : spelled);
    }
    const Field& other = fields[dice_.below(fields.size())];
    if (other.type == fields[field].type && dice_.chance(0.5)) match.fields.push_back(other.name);
  }
  if (!query.where.empty() && dice_.chance(0.8)) return;
  const char* direction = dice_.pick({"", "-"});
  query.order_by = {direction + fields[dice_.below(fields.size())].name};
  // All its matches are held, so only a few may be.
  const std::string digits = key.substr(0, key.find_first_not_of("K0123456789"));
  query.prefix = digits.substr(0, std::max<std::size_t>(digits.size(), 4) - 2);
}

void Trader::search_across_sections(Time now) {
  const core::CoreStatus status = desk_.status(now);
  if (status.condition != core::Condition::kLive) return;
  if (status.all_groups_live) {
    if (standing_ && !dice_.chance(0.01)) return;
    if (standing_) desk_.core().unpin(standing_->first);
    standing_.emplace(desk_.pin({}, now), status.version);
    return;
  }
  const Schema& schema = traffic_.first_schema();
  if (!standing_ || schema.groups.size() <= kFirstGroup + 1) return;
  const Chronicle& chronicle = searched_->rbegin()->second;
  const Field& field = schema.fields[schema.groups.back().front()];
  const auto value_of = [&](const std::string& key) {
    const Row& row = chronicle.row(key, standing_->second);
    return row.empty() ? "" : format_value(field, row[schema.groups.back().front()]);
  };
  const auto has_gone = [&](const std::string& key) {
    return chronicle.row(key, status.version).empty() && !value_of(key).empty();
  };
  if (field.type == FieldType::kTimestamp || !dice_.chance(0.2)) return;
  for (const std::string& key : chronicle.keys_with("", has_gone, 1, standing_->second)) {
    core::Query query{.prefix = "", .limit = 3, .start = key, .where = {{{field.name}, {value_of(key)}}}};
    query.pin = std::exchange(standing_, std::nullopt)->first;
    errands_.push_front({.kind = Kind::kPinned, .query = std::move(query)});
    ++tally_["searches for a record that went while the later groups were behind"];
  }
}

void Trader::follow_up(Time now) {
  for (auto errand = errands_.begin(); errand != errands_.end();) {
    if (errand->steps > 0 && (now < errand->next_ask || pursue(*errand, now))) {
      ++errand;
      continue;
    }
    if (errand->read) desk_.close(*errand->read);
    if (errand->query.pin) desk_.core().unpin(*errand->query.pin);
    errand = errands_.erase(errand);
  }
}

bool Trader::pursue(Errand& errand, Time now) {
  if (!errand.read) errand.read = desk_.open(errand.query);
  const core::Outcome outcome = desk_.ask(*errand.read, now);
  errand.next_ask = now + dice_.span(5ms, 500ms);
  const auto* pending = std::get_if<core::Pending>(&outcome);
  errand.waiting = pending != nullptr && pending->condition == core::Condition::kGap &&
                   pending->records_held < pending->records_wanted;
  if (pending != nullptr) return !accept_failure(errand, *pending, now);
  ++tally_[kAnswerNames.at(static_cast<std::size_t>(errand.kind))];
  if (errand.kind == Kind::kPinned && (retried_pins_ || dice_.chance(0.8))) {
    desk_.close(*std::exchange(errand.read, std::nullopt));
    const auto pin = errand.query.pin;
    if (errand.trail.empty()) errand.trail = {errand.query};
    if (++errand.place == errand.trail.size())
      errand.trail.push_back(draw_query(errand.kind, traffic_.first_schema()));
    errand.query = errand.trail[errand.place];
    errand.query.pin = pin;
    if (!insisting_) errand.next_ask += dice_.span(10ms, 15s);
  }
  return --errand.steps > 0;
}

bool Trader::accept_failure(const Errand& errand, const core::Pending& pending, Time now) {
  if (pending.condition == core::Condition::kRefused) {
    // How much a search must hold depends on its matches.
    if (errand.query.is_search() && desk_.settings().cache_bytes < kAmpleCacheBytes &&
        pending.reason.find("cache can hold") != std::string::npos) {
      ++tally_["searches refused for room"];
      return true;
    }
    const auto is_added = [&](const std::string& name) { return !traffic_.first_schema().find(name); };
    require(errand.query.fields && std::ranges::any_of(*errand.query.fields, is_added),
            "a fair read was refused: {}", pending.reason);
    return true;
  }
  if (pending.condition != core::Condition::kAborted) return false;
  require(errand.kind == Kind::kPinned, "a read without a pin aborted: {}", pending.reason);
  ++tally_["pins aborted"];
  if (retried_pins_) {
    Errand& again =
        errands_.emplace_back(Errand{.kind = Kind::kPinned,
                                     .query = errand.trail.empty() ? errand.query : errand.trail.front(),
                                     .steps = 2,
                                     .next_ask = now + 50ms,
                                     .trail = errand.trail});
    again.query.pin = desk_.pin({.with_first_answer = true}, now);
    ++tally_["pins tried again with the same steps"];
  } else if (insisting_) {
    late_aborts_.push_back(pending.reason);
    errands_.push_back(plan(Kind::kPinned, traffic_.first_schema(), now));
    errands_.back().steps = 2;
  }
  return true;
}

void Trader::insist(Time now) {
  insisting_ = true;
  for (const Kind kind : {Kind::kDeclared, Kind::kPrefix, Kind::kPinned}) {
    errands_.push_back(plan(kind, traffic_.first_schema(), now));
  }
  for (Errand& errand : errands_) errand.steps = std::min<std::size_t>(errand.steps, 2);
}

void Trader::retry_same_steps() { retried_pins_ = errands_.size(); }

void Trader::start_pins_afresh(Time now) {
  for (std::size_t left = std::exchange(retried_pins_, std::nullopt).value(); left > 0; --left)
    errands_.emplace_back(plan(Kind::kPinned, traffic_.first_schema(), now)).steps = 2;
}

std::optional<Unfinished> Trader::unfinished(Time now) {
  if (errands_.empty()) return std::nullopt;
  const Errand& errand = *std::ranges::min_element(errands_, {}, &Errand::kind);
  const core::Outcome outcome =
      errand.read ? desk_.ask(*errand.read, now) : core::Pending{.reason = "not yet opened"};
  const auto* pending = std::get_if<core::Pending>(&outcome);
  return Unfinished{
      errand.kind == Kind::kPinned,
      fmt::format("still waiting for {}: {}", kAnswerNames.at(static_cast<std::size_t>(errand.kind)),
                  pending != nullptr ? pending->reason : "only just answered")};
}

}  // namespace kestrel::lab::simulate
