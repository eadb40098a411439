#include "tools/loader/planning.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"
#include "tools/loader/absences.h"
#include "tools/loader/common_factors.h"
#include "tools/loader/last_row.h"
#include "tools/loader/magnitudes.h"
#include "tools/loader/new_keys.h"
#include "tools/loader/old_series.h"
#include "tools/loader/own_marks.h"
#include "tools/loader/steadiness.h"
#include "tools/loader/twin_columns.h"

namespace kestrel::loader {
namespace {

using ClaimKind = SourceClaim::Kind;

constexpr std::uint32_t kAirBytesForAnId = 2;
/// However small its change, a record costs the servers the same work.
constexpr std::uint32_t kLeastAirBytes = 16;

/// What a plain difference takes. The air's coding does better on all but noise, so pacing errs on the slow
/// side.
std::uint32_t air_bytes_for(const Value& before, const Value& after) {
  if (const auto* text = std::get_if<std::string>(&after))
    return 1 + static_cast<std::uint32_t>(text->size());
  if (!has_value(after)) return 1;
  const auto number = [](const Value& value) { return has_value(value) ? std::get<std::int64_t>(value) : 0; };
  const std::uint64_t code = zigzag(wrapping_subtract(number(after), number(before)));
  return 1 + static_cast<std::uint32_t>(std::bit_width(code)) / 7;
}

FieldIndex mark_field(const FeedView& feed) {
  if (const std::optional<FieldIndex> mark = drop_mark_of(feed.schema)) return *mark;
  extended_by_drop_mark(feed.schema);  // This throws the reason, if the feed never can.
  throw InputError("nothing was changed: the feed is about to gain the field for marks. Try again");
}

/// Compares a file's records with the feed's.
class WritePlanner {
 public:
  WritePlanner(const SourcedFile& file, const FeedView& feed, LoadPlan& plan)
      : file_(file), feed_(feed), plan_(plan) {}

  void run(std::span<const std::string_view> keys, const LoadRules& rules) {
    first_keys_ = first_keys_under_prefixes(keys, feed_);
    const OwnMarks marks(feed_);
    std::vector<FieldIndex> fields = file_.content.fields;
    if (file_.lists()) fields.push_back(mark_field(feed_));
    feed_.records.read(keys, fields, [&](std::size_t index, const std::optional<Row>& live) {
      if (live && file_.lists() && feed_.may_roll(keys[index])) marks.check(keys[index], live->back());
      compare(index, live);
    });
    if (rules.trusted) return;
    // A few rows under a header are no sample of their source.
    const bool is_part = file_.lists() && !rules.replace && file_.source.has_header;
    steadiness_.check(is_part ? feed_.counts()[file_.number.value()].listed : 0);
    magnitudes_.check();
    twins_.check();
    factors_.check();
    check_no_remarks(file_.content, new_keys_);
    last_row_.check();
    for (const std::size_t index : new_keys_)
      check_not_respelled(keys[index], keys, file_.number.value(), feed_);
  }

 private:
  [[nodiscard]] bool is_export() const { return plan_.listing == ClaimKind::kImport; }

  /// A limited publisher may be loading just its own keys through a source that it shares. So its loads show
  /// only which prefixes of others the source uses.
  [[nodiscard]] bool needs_share(std::string_view key, bool lists) const {
    return (feed_.may_roll("") && !lists) || std::ranges::binary_search(first_keys_, key);
  }
  [[nodiscard]] bool needs_listing(const loads::Membership& member) const {
    return member.is_rebuilt && !feed_.may_roll("");
  }

  void compare(std::size_t index, const std::optional<Row>& live) {
    const std::string_view key = file_.content.records.key(index);
    LoadSummary& summary = plan_.summary;
    const bool is_listed =
        file_.lists() &&
        !(file_.exported_mark && has_value(file_.content.records.row(index)[*file_.exported_mark]));
    if (!live && !is_listed) return summary.unknown.add(key);
    if (!live) new_keys_.push_back(index);
    last_row_.add(index, live);
    if (live) twins_.add(index, *live);
    const std::uint32_t air_bytes = air_bytes_of(index, live);
    const bool may_list = is_listed && feed_.may_roll(key);
    const std::optional<loads::Membership> member =
        may_list ? feed_.membership(key, file_.number.value()) : std::nullopt;
    const bool unmarks = may_list && live && member && member->dropped;
    // An export has everybody's keys.
    const bool lists =
        may_list && (!live || (!is_export() && (!member || needs_listing(*member))) || unmarks);
    if (may_list && !is_export() && !(member && member->is_loaded) && needs_share(key, lists))
      plan_.shared.push_back(index);
    if (air_bytes == 0 && !lists) {
      ++summary.unchanged;
      return;
    }
    if (!live || unmarks) {
      (live ? summary.unmarked : summary.listed).add(key);
    } else {
      (air_bytes > 0 ? summary.changed : summary.joined).add(key);
    }
    // A key that only joins the source is written too, since its other sources may delete it meanwhile.
    plan_.writes.push_back({index, std::max(air_bytes + kAirBytesForAnId, kLeastAirBytes), lists});
  }

  /// Zero if the feed has the record as the file does.
  std::uint32_t air_bytes_of(std::size_t index, const std::optional<Row>& live) {
    const Row row = file_.content.records.row(index);
    const Value none;
    std::uint32_t air_bytes = live ? 0 : air_bytes_for(none, row[kKeyField]);
    for (std::size_t at = 0; at < file_.content.fields.size(); ++at) {
      const FieldIndex field = file_.content.fields[at];
      const Value& before = live ? (*live)[at] : none;
      magnitudes_.add(index, field, before, row[field]);
      factors_.add(index, field, before, row[field]);
      steadiness_.add(index, field, before, row[field]);
      if (before != row[field]) air_bytes += air_bytes_for(before, row[field]);
    }
    return air_bytes;
  }

  const SourcedFile& file_;
  const FeedView& feed_;
  LoadPlan& plan_;
  std::vector<std::size_t> new_keys_;  ///< By their places in the file.
  std::vector<std::string_view> first_keys_;
  Magnitudes magnitudes_{feed_.schema, file_.content};
  CommonFactors factors_{feed_.schema, file_.content};
  LastRow last_row_{feed_.schema, file_.content};
  TwinColumns twins_{feed_.schema, file_.source, file_.content};
  Steadiness steadiness_{feed_.schema, file_.source, file_.content};
};

/// An expiry may be a date, so the whole day that follows it must be over. For none, vendors write the start
/// of their count of time, such as 1970, 1980 or 2000.
bool has_expired(const Value& expiry, loads::Day today) {
  const auto* time = std::get_if<std::int64_t>(&expiry);
  constexpr std::chrono::sys_days kEarliest = std::chrono::year(2001) / 1 / 1;
  return time != nullptr && Duration(*time) >= kEarliest.time_since_epoch() &&
         Duration(*time) <= (today - std::chrono::days(1)).time_since_epoch();
}

void plan_claim(ClaimKind kind, const std::string& source, std::string_view key, const FeedView& feed,
                LoadPlan& plan) {
  plan.claims.push_back({kind, source, std::string(key)});
  if (feed.listers_of(key).size() > 1) return plan.summary.kept.add(key);
  if (kind == ClaimKind::kDoubt) return plan.summary.spared.add(key);
  (kind == ClaimKind::kDelete ? plan.summary.deleted : plan.summary.marked).add(key);
}

/// A key may be wrongly absent for any length of time. So unless its source declares a grace, it goes only if
/// a later file could bring all its values back.
void plan_end_of_grace(loads::SourceNumber number, std::span<const std::string_view> keys,
                       const FeedView& feed, LoadPlan& plan) {
  const importer::Source source = feed.source(number);
  std::vector<FieldIndex> others;
  for (std::size_t field = kKeyField + 1; !source.grace_days && field < feed.schema.fields.size(); ++field) {
    const std::string& name = feed.schema.fields[field].name;
    if (name != kDropMarkName &&
        std::ranges::count(source.columns, name, &importer::SourceColumn::field) == 0)
      others.push_back(static_cast<FieldIndex>(field));
  }
  feed.records.read(keys, others, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values) return;
    if (std::ranges::any_of(*values, [](const Value& value) { return has_value(value); }))
      return plan.summary.overdue.add(keys[index]);
    plan_claim(ClaimKind::kDelete, source.name, keys[index], feed, plan);
    plan.claims.back().leaves = feed.membership(keys[index], number).value().id();
  });
}

/// For keys that a source has, and no longer lists.
void plan_drops(loads::SourceNumber number, std::span<const std::string_view> keys, const FeedView& feed,
                const Absences& absences, LoadPlan& plan) {
  const importer::Source source = feed.source(number);
  const std::optional<FieldIndex> expiry = importer::expiry_field(source, feed.schema);
  std::vector<FieldIndex> fields{mark_field(feed)};
  if (expiry) fields.push_back(*expiry);
  // Only a line below its table shows that a file was not cut between rows. A retirement has no file.
  const std::uint32_t least_days = source.below.empty() && plan.source == source.name ? 1 : 0;
  const std::chrono::days grace(std::max(source.grace_days.value_or(importer::kUsualGraceDays), least_days));
  const OwnMarks marks(feed);
  std::vector<std::string_view> ended;
  feed.records.read(keys, fields, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values) return;
    const std::string_view key = keys[index];
    marks.check(key, values->front());
    const std::optional<loads::Membership> member = feed.membership(key, number);
    if (member && member->is_spared && member->dropped) return;
    // The grace counts only while the record shows its mark.
    const std::optional<loads::Day> dropped =
        member && has_value(values->front()) ? member->dropped : std::nullopt;
    if (!member || (!dropped && absences.of(key) != Absence::kDelisted))
      return plan_claim(ClaimKind::kDoubt, source.name, key, feed, plan);
    if (grace.count() == 0 || (expiry && has_expired(values->back(), feed.state.today)))
      return plan_claim(ClaimKind::kDelete, source.name, key, feed, plan);
    if (!dropped) return plan_claim(ClaimKind::kDrop, source.name, key, feed, plan);
    if (feed.state.today - *dropped >= grace) ended.push_back(key);
  });
  plan_end_of_grace(number, ended, feed, plan);
}

/// Any key of an export may be the source's.
bool may_drop(loads::SourceNumber source, std::string_view key, const FeedView& feed) {
  return feed.may_roll(key) && (feed.membership(key, source) || feed.is_exported(key));
}

/// The keys among `live` that the source may drop.
std::vector<std::string_view> keys_of(loads::SourceNumber source, const std::vector<std::string>& live,
                                      const FeedView& feed) {
  std::vector<std::string_view> keys;
  for (const std::string& key : live) {
    if (may_drop(source, key, feed)) keys.emplace_back(key);
  }
  return keys;
}

/// Those that the source has dropped, and whose records still show it.
std::vector<std::string_view> marked_keys_of(loads::SourceNumber source, const std::vector<std::string>& live,
                                             const FeedView& feed) {
  std::vector<std::string_view> dropped = keys_of(source, live, feed);
  std::erase_if(dropped,
                [&](std::string_view key) { return !loads::Membership::drop_in(feed.listers_of(key)); });
  std::vector<std::string_view> marked;
  feed.records.read(dropped, {mark_field(feed)}, [&](std::size_t index, const std::optional<Row>& values) {
    if (values && has_value(values->front())) marked.push_back(dropped[index]);
  });
  return marked;
}

void plan_roll(const SourcedFile& file, std::span<const std::string_view> in_file, const FeedView& feed,
               LoadPlan& plan) {
  const loads::SourceNumber number = file.number.value();
  const std::vector<std::string> live = feed.records.keys();
  const std::vector<std::string_view> own = keys_of(number, live, feed);
  const Absences absences(number, in_file, own, feed);
  std::vector<std::string_view> absent;
  for (const std::string_view key : own) {
    const Listers listers = feed.listers_of(key);
    const std::size_t unmarked = loads::Membership::drop_in(listers) ? 0 : 1;
    plan.source_keys += unmarked;
    if (std::ranges::binary_search(in_file, key) || std::ranges::binary_search(file.content.deletes, key))
      continue;
    if (unmarked > 0 && listers.size() == 1 && absences.of(key) == Absence::kForeign) {
      --plan.source_keys;
      plan.summary.kept.add(key);
      plan.leaves_foreign_keys = true;
      if (const auto member = feed.membership(key, number); member && !member->is_spared)
        plan.claims.push_back({ClaimKind::kRelease, file.source.name, std::string(key)});
      continue;
    }
    if (file.content.left_out.contains(key)) {
      throw LoadRefused(
          Objection::kKeyBetween,
          fmt::format(
              "the file has the key {}, but on a line that its source takes for no "
              "record. Take that line out of the source's `above`, `between` or `below`, or delete the key",
              in_quotes(key)));
    }
    absent.push_back(key);
    plan.dropped_keys += unmarked;
    plan.drops_exported = plan.drops_exported || feed.is_exported(key);
  }
  plan_drops(number, absent, feed, absences, plan);
  // A retired source has no rolls of its own to end its keys' grace. Those that it left unmarked were
  // beyond the rights of whoever retired it.
  const std::vector<FeedView::Counts> counts = feed.counts();
  for (const loads::SourceNumber other : feed.state.sources.numbers()) {
    if (!feed.state.sources[other].is_retired || counts[other].marked == 0) continue;
    std::vector<std::string_view> left = marked_keys_of(other, live, feed);
    std::erase_if(left, [&](std::string_view key) { return std::ranges::binary_search(in_file, key); });
    plan_drops(other, left, feed, absences, plan);
  }
}

void plan_named_deletes(const SourcedFile& file, const FeedView& feed, LoadPlan& plan) {
  const std::vector<std::string_view> keys(file.content.deletes.begin(), file.content.deletes.end());
  feed.records.read(keys, {}, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values) return;
    const std::optional<loads::Membership> member = feed.membership(keys[index], file.number.value());
    if (!may_drop(file.number.value(), keys[index], feed) || (member && member->is_spared))
      return plan.summary.kept.add(keys[index]);
    const bool is_doubtful = feed.is_exported(keys[index]) || (member && member->is_rebuilt);
    plan_claim(is_doubtful ? ClaimKind::kDoubt : ClaimKind::kDelete, file.source.name, keys[index], feed,
               plan);
  });
}

/// A restore may have given the fields other places, types or scales.
void require_same_meaning(const Schema& read_under, const Schema& present) {
  const bool is_extension =
      std::ranges::mismatch(read_under.fields, present.fields).in1 == read_under.fields.end();
  if (!is_extension || read_under.import != present.import)
    throw InputError("nothing was changed: the feed's schema has changed since the file was read. Try again");
}

void require_right_to_drop(const FeedView& feed) {
  if (feed.prefixes.empty()) {
    throw LoadRefused(
        Objection::kWrongRole,
        "this publisher may change only some fields or may not list keys, so it cannot drop any");
  }
}

}  // namespace

LoadPlan plan_load(const SourcedFile& file, const LoadRules& rules, const FeedView& feed) {
  require_same_meaning(file.schema, feed.schema);
  if (rules.replace) {
    require_right_to_drop(feed);
    require_all_adopted(feed);
  }
  std::vector<std::string_view> keys;
  keys.reserve(file.content.records.size());
  for (std::size_t index = 0; index < file.content.records.size(); ++index)
    keys.push_back(file.content.records.key(index));
  LoadPlan plan{.source = file.lists() ? file.source.name : ""};
  if (file.exported_mark || importer::is_source_of_export(file.source)) plan.listing = ClaimKind::kImport;
  WritePlanner(file, feed, plan).run(keys, rules);
  plan.confirms_values = plan.writes.empty() && plan.summary.unchanged > 0;
  if (!file.number && plan.summary.unknown.count > 0) {
    throw LoadRefused(
        Objection::kNewKeys,
        fmt::format("the file fits no source, so it can only correct records, but the feed lacks {} of its "
                    "keys: {}. To list "
                    "them, declare its source with `kestrel source draft` and `kestrel source apply`",
                    plan.summary.unknown.count, plan.summary.unknown.sample()));
  }
  if (file.lists()) plan_named_deletes(file, feed, plan);
  if (rules.replace) plan_roll(file, keys, feed, plan);
  return plan;
}

/// A key that is left to other sources counts too, since their next roll may then mark it.
void guard_drops(const LoadPlan& plan, const LoadRules& rules) {
  if (plan.dropped_keys == 0) return;
  const double percent = 100 * static_cast<double>(plan.dropped_keys) / static_cast<double>(plan.source_keys);
  if (percent <= rules.max_delete_percent) return;
  throw LoadRefused(
      Objection::kTooManyDrops,
      fmt::format("the file lacks {} of {} live keys, which is more than {}%. If its source should drop them "
                  "all, give --max-delete-percent {}{}",
                  plan.dropped_keys, plan.source_keys, rules.max_delete_percent, std::ceil(percent),
                  plan.drops_exported
                      ? ". Some came with an export, so first load each other source's file without --replace"
                      : ""));
}

LoadPlan plan_retirement(loads::SourceNumber source, const FeedView& feed) {
  LoadPlan plan{.declaration = {"RETIRE", feed.state.sources[source].name}};
  const std::vector<std::string> live = feed.records.keys();
  std::vector<std::string_view> own = keys_of(source, live, feed);
  std::erase_if(own, [&](std::string_view key) { return feed.is_exported(key); });
  plan_drops(source, own, feed, Absences(source, {}, own, feed), plan);
  return plan;
}

LoadPlan plan_purge(loads::SourceNumber source, const std::optional<std::vector<std::string>>& keys,
                    const FeedView& feed) {
  require_right_to_drop(feed);
  if (!keys) OwnMarks(feed).check_all_of(source);
  const std::string& name = feed.state.sources[source].name;
  const std::vector<std::string> live = feed.records.keys();
  std::vector<std::string> wanted = keys.value_or(live);
  std::ranges::sort(wanted);
  wanted.erase(std::unique(wanted.begin(), wanted.end()), wanted.end());
  LoadPlan plan;
  LoadSummary::Keys others;
  const std::vector<std::string_view> marked = marked_keys_of(source, wanted, feed);
  for (const std::string& key : wanted) {
    const bool is_marked = std::ranges::binary_search(marked, std::string_view(key));
    if (is_marked && !keys && feed.membership(key, source).value().is_spared) {
      plan.summary.kept.add(key);
    } else if (is_marked) {
      plan_claim(ClaimKind::kDelete, name, key, feed, plan);
    } else if (keys) {
      (std::ranges::binary_search(live, key) ? others : plan.summary.unknown).add(key);
    }
  }
  if (others.count > 0) {
    throw LoadRefused(
        Objection::kNotMarked,
        fmt::format(
            "{} of the keys are not marked as dropped by {}, or are beyond this publisher's rights: {}",
            others.count, in_quotes(name), others.sample()));
  }
  return plan;
}

}  // namespace kestrel::loader
