#include "tools/loader/planning.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/record/drop_mark.h"
#include "base/record/tape.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"
#include "tools/importer/flat_multiplier.h"
#include "tools/loader/common_factors.h"
#include "tools/loader/last_row.h"
#include "tools/loader/magnitudes.h"
#include "tools/loader/new_keys.h"
#include "tools/loader/old_series.h"
#include "tools/loader/own_marks.h"
#include "tools/loader/rulings.h"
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
  WritePlanner(const SourcedFile& file, const Checks& overruled, const FeedView& feed, LoadPlan& plan)
      : file_(file), overruled_(overruled), feed_(feed), plan_(plan) {}

  void run(std::span<const std::string_view> keys, bool is_roll) {
    for (const FieldIndex field : file_.content.fields)
      plan_.summary.fields.push_back({feed_.schema.fields[field].name});
    plan_.keeps = rulings_.keeps();
    std::vector<FieldIndex> fields = rulings_.fields();
    if (file_.lists()) fields.push_back(mark_field(feed_));
    feed_.records.read(keys, fields, [&](std::size_t index, const std::optional<Row>& live) {
      if (live && file_.lists() && feed_.may_roll(keys[index]))
        check_is_mark(keys[index], live->back(), feed_);
      compare(index, live);
    });

    // A few rows under a header are no sample of their source.
    const bool is_part = file_.lists() && !is_roll && file_.source.has_header;
    steadiness_.check(is_part ? feed_.counts()[file_.number.value()].listed : 0, overruled_);
    magnitudes_.check(overruled_);
    twins_.check(overruled_);
    factors_.check(overruled_);
    check_no_remarks(file_.content, new_keys_, overruled_);
    last_row_.check(overruled_);
    for (const std::size_t index : new_keys_)
      check_not_respelled(keys[index], keys, file_.number.value(), feed_, overruled_);
    rulings_.check();
    if (!new_keys_.empty()) check_multiplier();
  }

 private:
  void check_multiplier() const {
    const std::string doubt = importer::doubt_of_flat_multiplier(
        feed_.schema, file_.content.records,
        [this](std::size_t index) { return std::ranges::binary_search(new_keys_, index); });
    if (!doubt.empty()) object_unless(overruled_, Check::kMultiplier, Objection::kFlatMultiplier, doubt);
  }

  [[nodiscard]] bool is_export() const { return plan_.listing == ClaimKind::kImport; }

  void compare(std::size_t index, const std::optional<Row>& live) {
    const std::string_view key = file_.content.records.key(index);
    LoadSummary& summary = plan_.summary;
    if (is_tape_key(key)) return leave_to_its_tape(key);
    const bool is_listed =
        file_.lists() &&
        !(file_.exported_mark && has_value(file_.content.records.row(index)[*file_.exported_mark]));
    if (!live && !is_listed) return summary.unknown.add(key);
    if (!live) new_keys_.push_back(index);
    last_row_.add(index, live);
    if (live) twins_.add(index, *live);
    const bool may_list = is_listed && feed_.may_roll(key);
    const Listers listers = may_list && live ? feed_.listers_of(key) : Listers();
    const std::optional<loads::Membership> member =
        may_list ? feed_.membership(key, file_.number.value()) : std::nullopt;
    const bool unmarks = live && member && member->dropped;
    // An export has everybody's keys.
    const bool lists = may_list && (!live || (!is_export() && !member) || unmarks);
    if (lists && live && has_value(live->back())) check_proven_mark(key, feed_, overruled_);
    if (!lists && !is_export() && member && (member->is_rebuilt || member->is_spared))
      plan_.shared.push_back(index);
    const Ruling ruling = live ? rulings_.rule(index, *live, standing_of(listers, lists, unmarks)) : Ruling();
    const std::uint32_t air_bytes = air_bytes_of(index, live, ruling);
    if (air_bytes == 0 && !lists) {
      ++summary.unchanged;
      if (ruling.settles || ruling.shown.any()) {
        plan_.writes.push_back({index, kLeastAirBytes, false, ruling});
      } else if (live && !is_export()) {
        if (const auto ending = rulings_.ending_corrections(index, *live, ruling))
          plan_.writes.push_back({index, kLeastAirBytes, false, *ending});
      }
      return;
    }
    if (!live || unmarks) {
      (live ? summary.unmarked : summary.listed).add(key);
    } else {
      (air_bytes > 0 ? summary.changed : summary.joined).add(key);
    }
    // A key that only joins the source is written too, since its other sources may delete it meanwhile.
    plan_.writes.push_back({index, std::max(air_bytes + kAirBytesForAnId, kLeastAirBytes), lists, ruling});
  }

  /// An export has the entries of tapes too.
  static void leave_to_its_tape(std::string_view key) {
    if (find_id_in_key(key)) return;
    throw InputError(fmt::format("nothing was changed: the file has {}, and only tapes may start with '{}'",
                                 in_quotes(key), kTapePrefix));
  }

  [[nodiscard]] Rulings::Standing standing_of(const Listers& listers, bool lists, bool unmarks) const {
    using enum Rulings::Standing;
    if (loads::is_dormant(listers, feed_.state.today)) return kDormant;
    if (unmarks) return kMarked;
    return lists ? kJoining : kListed;
  }

  /// Zero if the feed has the record as the file is to leave it.
  std::uint32_t air_bytes_of(std::size_t index, const std::optional<Row>& live, const Ruling& ruling) {
    const Row row = file_.content.records.row(index);
    const Value none;
    std::uint32_t air_bytes =
        live ? static_cast<std::uint32_t>(ruling.cleared.count()) : air_bytes_for(none, row[kKeyField]);
    for (std::size_t at = 0; at < file_.content.fields.size(); ++at) {
      const FieldIndex field = file_.content.fields[at];
      const Value& before = live ? (*live)[at] : none;
      magnitudes_.add(index, field, before, row[field]);
      factors_.add(index, field, before, row[field]);
      steadiness_.add(index, field, before, row[field]);
      if (before == row[field] || ruling.left[field]) continue;
      air_bytes += air_bytes_for(before, row[field]);
      if (live) ++plan_.summary.fields[at].changed;
    }
    return air_bytes;
  }

  const SourcedFile& file_;
  const Checks& overruled_;
  const FeedView& feed_;
  LoadPlan& plan_;
  std::vector<std::size_t> new_keys_;  ///< By their places in the file.
  Rulings rulings_{file_, feed_, overruled_, plan_.summary};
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

/// For keys that a source has, and no longer lists. Only a declared expiry deletes one, since a key may be
/// wrongly absent for any length of time.
void plan_drops(loads::SourceNumber number, std::span<const std::string_view> keys, const FeedView& feed,
                const Checks& overruled, LoadPlan& plan) {
  const importer::Source source = feed.source(number);
  const std::optional<FieldIndex> expiry = importer::expiry_field(source, feed.schema);
  std::vector<FieldIndex> fields{mark_field(feed)};
  if (expiry) fields.push_back(*expiry);
  feed.records.read(keys, fields, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values) return;
    const std::string_view key = keys[index];
    check_is_mark(key, values->front(), feed);
    const std::optional<loads::Membership> member = feed.membership(key, number);
    const bool is_marked = member && member->dropped && has_value(values->front());
    if (!member || member->is_spared || member->is_rebuilt) {
      if (!is_marked) plan_claim(ClaimKind::kDoubt, source.name, key, feed, plan);
    } else if (expiry && has_expired(values->back(), feed.state.today)) {
      check_proven_mark(key, feed, overruled);
      plan_claim(ClaimKind::kDelete, source.name, key, feed, plan);
    } else if (!is_marked) {
      plan_claim(ClaimKind::kDrop, source.name, key, feed, plan);
    }
  });
}

/// A source that calls a key foreign gives it up only at its next roll, and must not keep it listed until
/// then.
void plan_drops_by_disowners(std::span<const std::string_view> keys, const FeedView& feed, LoadPlan& plan) {
  for (const loads::SourceNumber number : feed.state.sources.numbers()) {
    const std::optional<importer::Source> source = feed.readable_source(number);
    for (const std::string_view key : keys) {
      if (source && source->is_foreign(key) && feed.membership(key, number))
        plan.claims.push_back({ClaimKind::kDrop, source->name, std::string(key)});
    }
  }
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

/// The source gives up those of its keys that it declares to be others', and they keep their place in the
/// feed.
void plan_releases(loads::SourceNumber number, std::vector<std::string_view>& keys, const FeedView& feed,
                   LoadPlan& plan) {
  const importer::Source source = feed.source(number);
  plan.leaves_foreign_keys = !source.foreign_prefixes.empty();
  std::erase_if(keys, [&](std::string_view key) {
    if (!source.is_foreign(key)) return false;
    if (const auto member = feed.membership(key, number); member && !member->dropped) {
      plan.claims.push_back({ClaimKind::kRelease, source.name, std::string(key)});
      plan.summary.kept.add(key);
    }
    return true;
  });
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
               const Checks& overruled, LoadPlan& plan) {
  const loads::SourceNumber number = file.number.value();
  const std::vector<std::string> live = feed.records.keys();
  const auto is_unmarked = [&](std::string_view key) {
    return !loads::Membership::drop_in(feed.listers_of(key));
  };
  std::vector<std::string_view> absent = keys_of(number, live, feed);
  plan.source_keys = std::ranges::count_if(
      absent, [&](std::string_view key) { return is_unmarked(key) && !file.source.is_foreign(key); });
  std::erase_if(absent, [&](std::string_view key) {
    return std::ranges::binary_search(in_file, key) || std::ranges::binary_search(file.content.deletes, key);
  });
  plan_releases(number, absent, feed, plan);
  for (const std::string_view key : absent) {
    if (file.content.left_out.contains(key)) {
      throw LoadRefused(
          Objection::kKeyBetween,
          fmt::format(
              "the file has the key {}, but on a line that its source takes for no "
              "record. Take that line out of the source's `above`, `between` or `below`, or delete the key",
              in_quotes(key)));
    }
    plan.dropped_keys += is_unmarked(key) ? 1 : 0;
    plan.drops_exported = plan.drops_exported || feed.is_exported(key);
  }
  plan_drops_by_disowners(absent, feed, plan);
  plan_drops(number, absent, feed, overruled, plan);
}

void plan_named_deletes(const SourcedFile& file, const FeedView& feed, LoadPlan& plan) {
  const std::vector<std::string_view> keys(file.content.deletes.begin(), file.content.deletes.end());
  feed.records.read(keys, {}, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values) return;
    const std::optional<loads::Membership> member = feed.membership(keys[index], file.number.value());
    if (!may_drop(file.number.value(), keys[index], feed) || (member && member->is_spared) ||
        file.source.is_foreign(keys[index]))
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

/// No roll of this source would mark such a key once it was delisted.
void require_no_foreign_key(const importer::Source& source, std::span<const std::string_view> keys) {
  const auto key = std::ranges::find_if(keys, [&](std::string_view it) { return source.is_foreign(it); });
  if (key == keys.end()) return;
  throw LoadRefused(Objection::kWrongRole,
                    fmt::format("the file has {}, which is under a foreign prefix of its source. Give those "
                                "keys a source of their own, or take the prefix out",
                                in_quotes(*key)));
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
  if (rules.replace) require_no_foreign_key(file.source, keys);
  LoadPlan plan{.source = file.lists() ? file.source.name : ""};
  if (file.exported_mark || importer::is_source_of_export(file.source)) plan.listing = ClaimKind::kImport;
  WritePlanner(file, rules.overruled, feed, plan).run(keys, rules.replace);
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
  if (file.lists() && rules.overruled.contains(Check::kOldMarks)) plan_acceptance_of_marks(keys, feed, plan);
  if (rules.replace) plan_roll(file, keys, feed, rules.overruled, plan);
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
  plan_releases(source, own, feed, plan);
  plan_drops_by_disowners(own, feed, plan);
  plan_drops(source, own, feed, {}, plan);
  return plan;
}

LoadPlan plan_purge(loads::SourceNumber source, const std::optional<std::vector<std::string>>& keys,
                    const FeedView& feed) {
  require_right_to_drop(feed);
  const std::optional<importer::Source> declared = feed.readable_source(source);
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
    if (is_marked && !keys &&
        (feed.membership(key, source).value().is_spared || (declared && declared->is_foreign(key)))) {
      plan.summary.kept.add(key);
    } else if (is_marked) {
      if (!keys) check_proven_mark(key, feed, {});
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
