#include "tools/loader/load.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "base/record/text.h"
#include "server/resp/request_parser.h"
#include "tools/loader/batch_sender.h"
#include "tools/loader/bundle_ledger.h"
#include "tools/loader/last_row.h"
#include "tools/loader/new_keys.h"
#include "tools/loader/ownership.h"
#include "tools/loader/roll_plan.h"

namespace kestrel::loader {
namespace {

/// Earlier servers have no turns, and another ledger.
constexpr const char* kLeastRelease = "0.4.0";
constexpr std::size_t kKeysShown = 5;
/// A load with a pace of its own is tried as one batch only if it takes no longer at that pace.
constexpr Duration kLongestPacedBatch = std::chrono::seconds(1);
/// Another load, or the last batches of a loader that was just stopped, may commit while this one compares.
constexpr unsigned kMostComparisons = 16;

std::string ask_text(FeedLink& link, std::string_view command) {
  std::string text;
  link.ask({command}, [&](ReplyReader& replies) { text = replies.next().text().value_or(""); });
  return text;
}

std::string ask_info(FeedLink& link, std::string_view name) {
  const std::string info = ask_text(link, "INFO");
  const std::size_t at = info.find(fmt::format("\n{}:", name));
  if (at == std::string::npos) throw FormatError(fmt::format("the server does not state its {}", name));
  const std::size_t start = at + name.size() + 2;
  return info.substr(start, info.find('\r', start) - start);
}

double air_bytes_per_second(FeedLink& link) {
  return static_cast<double>(resp::parse_count(ask_info(link, "air_bits_per_second"), "the air's rate")) / 8;
}

void add_key(LoadSummary::Keys& keys, std::string_view key) {
  if (++keys.count <= kKeysShown) keys.first.emplace_back(key);
}

LoadSummary summarize(const Differences& differences, const importer::RecordSet& records, double pace) {
  LoadSummary summary{.unchanged = records.size() - differences.writes.size(),
                      .air_time = from_seconds(static_cast<double>(air_bytes_of(differences)) / pace)};
  for (const RecordToWrite& write : differences.writes) {
    add_key(write.is_new ? summary.listed : summary.changed, records.key(write.index));
  }
  for (const std::string& key : differences.deletes) add_key(summary.deleted, key);
  for (const std::string& key : differences.kept) add_key(summary.kept, key);
  return summary;
}

/// A key that the roll gives up counts too, since another source's next roll may then delete it.
void guard_deletes(const Differences& differences, const RollPlan& plan, double max_percent) {
  const std::size_t dropped = differences.deletes.size() + (plan.doubt ? 0 : plan.released);
  if (dropped == 0) return;
  const double percent = 100 * static_cast<double>(dropped) / static_cast<double>(plan.own_keys);
  if (percent <= max_percent) return;
  const std::string fate =
      dropped == differences.deletes.size()
          ? "all be deleted"
          : fmt::format("all go, {} at once and the others when their other sources drop them",
                        differences.deletes.size());
  throw InputError(
      fmt::format("nothing was changed: the file lacks {} of {} live keys, which is more than {}%. "
                  "If they should {}, give --max-delete-percent {}",
                  dropped, plan.own_keys, max_percent, fate, std::ceil(percent)));
}

FeedLink open_link(const FeedAccess& access, const Notes& on_note) {
  FeedLink link(access,
                [on_note](std::string_view cause) { on_note(fmt::format("Trying again: {}", cause)); });
  const std::string release = ask_info(link, "kestrel_version");
  if (strverscmp(release.c_str(), kLeastRelease) < 0) {
    throw InputError(fmt::format(
        "nothing was changed: the servers run release {}, and this loader needs {} or later. Restart them on "
        "the new release, or load with theirs",
        in_quotes(release), kLeastRelease));
  }
  return link;
}

void take_bundle_ledger(FeedLink& link, FeedLedger& ledger, const LoadOptions& options,
                        const Notes& on_note) {
  const std::filesystem::path& file = options.bundle_ledger;
  const std::size_t keys = import_bundle_ledger(file, link, ledger);
  if (options.dry_run) return;
  on_note(fmt::format("The feed's ledger took {} keys from {}", keys, file.string()));
  // A publisher enters only the keys that it may write, so the file stays for the others.
  if (!may_delete_every_key(link)) return;
  std::error_code error;
  std::filesystem::rename(file, file.string() + ".imported", error);
  if (error) on_note(fmt::format("It is no longer needed, but could not be renamed: {}", error.message()));
}

std::optional<Row> listed_record(FeedLink& link, const Schema& schema, std::string_view key) {
  if (key.size() > kMaxKeyBytes || !is_utf8(key)) return std::nullopt;
  std::vector<std::string_view> command{"HMGET", key};
  for (const Field& field : schema.fields) command.emplace_back(field.name);
  std::optional<Row> record;
  link.ask(command, [&](ReplyReader& replies) {
    const Reply values = replies.next();
    if (!values[kKeyField].text()) return;
    record = Row{std::string(key)};
    for (std::size_t field = kKeyField + 1; field < schema.fields.size(); ++field)
      record->push_back(parse_value(schema.fields[field], values[field].text().value_or("")));
  });
  return record;
}

importer::ImportedFile read_file(FeedLink& link, const std::filesystem::path& file, const Schema& schema,
                                 importer::ImportOptions spelling) {
  spelling.listed_record = [&](std::string_view key) { return listed_record(link, schema, key); };
  spelling.is_listed = [&](std::string_view key) { return listed_record(link, schema, key).has_value(); };
  return importer::read_records(file, schema, spelling);
}

/// One try at making the feed agree with a file.
class Attempt {
 public:
  Attempt(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
          const LoadOptions& options, const LoadListener& listener)
      : link_(link), schema_(schema), file_(file), options_(options), listener_(listener) {
    for (std::size_t index = 0; index < file.records.size(); ++index)
      keys_.push_back(file.records.key(index));
  }

  /// The turns must have been awaited and `unfinished` listed before this, so that no batch of another load
  /// slips in after the comparison. A `holder` of the turns is let go just before the first batch.
  void run(const std::filesystem::path& path, const std::vector<ListedLoad>& unfinished,
           const LoadTurns& turns, std::optional<TurnHolder>& holder) {
    // A feed that is restored from now on forgets this run, and so refuses its batches.
    if (!options_.dry_run) numbers_.open(link_);
    compare();
    listener_.on_plan(summarize(differences_, file_.records, pace_));
    if (plan_.foreign_keys > 0) {
      listener_.on_note(fmt::format(
          "Others listed {} of the file's keys, so no roll of this source deletes them while they do. "
          "If this source replaces one with no name{}, --take-over takes its keys and deletes those that "
          "the file lacks",
          plan_.foreign_keys, options_.source.empty() ? "" : " and these columns"));
    }
    if (plan_.doubt) {
      listener_.on_note(
          fmt::format("This source goes on listing {} keys that the file lacks and others list: {}",
                      plan_.released, *plan_.doubt));
    } else if (plan_.released > 0) {
      listener_.on_note(fmt::format(
          "Other sources still list {} keys that this one has dropped. The last to drop one deletes it",
          plan_.released));
    }
    guard_deletes(differences_, plan_, options_.max_delete_percent);
    if (options_.dry_run) return;
    enter_keys();
    holder.reset();
    send(marks_for(path, unfinished), turns);
    join_keys_listed_meanwhile();
    if (kept_.count > 0) {
      listener_.on_note(fmt::format(
          "Others deleted {} of the expired keys meanwhile, such as {}. Any that they listed again were kept",
          kept_.count, in_quotes(kept_.first.front())));
    }
  }

 private:
  void compare() {
    differences_.writes = find_writes(link_, schema_, file_);
    const bool imports = std::filesystem::exists(options_.bundle_ledger);
    const std::optional<std::string> cut = doubt_of_last_row(link_, schema_, file_);
    FeedLedger& ledger = ledger_.emplace(link_, options_.dry_run);
    if (imports && ledger.started()) {
      // It may name keys that have since been deleted, and listed again by somebody else.
      listener_.on_note(
          fmt::format("The feed has a ledger, so {} is not used. Remove it, or give --import-ledger if it "
                      "knows another source's keys",
                      options_.bundle_ledger.string()));
    } else if (imports) {
      take_bundle_ledger(link_, ledger, options_, listener_.on_note);
    }
    if (options_.replace) {
      plan_ = plan_roll({link_, schema_, file_, keys_, options_, ledger}, differences_);
    } else if (ledger.started()) {
      plan_ = plan_plain_load({link_, schema_, file_, keys_, options_, ledger}, differences_);
    }
    if (!file_.is_trusted) check_spelling_of_keys(file_, keys_, differences_, ledger);
    if (cut && plan_.usually_ends_open == false) throw InputError(*cut);
  }

  /// This comes before the records, so that the next roll knows the keys that one cut short has yet to
  /// delete. Only a roll starts a ledger, since nothing else knows all of a file's keys.
  void enter_keys() {
    if (!ledger_) return;
    if (options_.replace) ledger_->drop_idle_notes();
    if (plan_.note) ledger_->keep(*plan_.note);
    // With the deletes first, a take-over that is cut short and run again still finds them.
    ledger_->enter(plan_.deleted_moves);
    ledger_->enter(plan_.moves);
    if (options_.replace) ledger_->start();
  }

  /// A batch gives its series only the keys that it lists itself, and a load of other columns does not wait.
  void join_keys_listed_meanwhile() {
    if (!plan_.lists_every_key || std::ranges::none_of(differences_.writes, &RecordToWrite::is_new)) return;
    FeedLedger& ledger = ledger_.emplace(link_, false);
    LedgerMoves moves;
    for (const RecordToWrite& write : differences_.writes) {
      if (write.is_new) ledger.plan_join(moves, keys_[write.index], plan_.series);
    }
    ledger.enter(moves);
  }

  [[nodiscard]] LoadMarks marks_for(const std::filesystem::path& path,
                                    std::vector<ListedLoad> unfinished) const {
    const std::string as_file = source_of_file(file_);
    const std::string source = options_.replace ? source_of_roll(file_, plan_) : as_file;
    std::erase_if(unfinished, [&](const ListedLoad& load) {
      return !sources_match(load.source, source) && load.source != as_file;
    });
    LoadMarks marks(path, source, std::move(unfinished));
    marks.cover(schema_, file_, differences_);
    return marks;
  }

  void send(const LoadMarks& marks, const LoadTurns& turns) {
    const Shipment shipment{
        schema_, file_,    differences_, marks,
        turns,   numbers_, plan_.series, [this](std::string_view key) { add_key(kept_, key); }};
    const bool paced = options_.air_percent &&
                       static_cast<double>(air_bytes_of(differences_)) > pace_ * seconds(kLongestPacedBatch);
    if (!paced && send_at_once(link_, shipment)) return;
    listener_.on_note("This goes in several batches. Until the last, the answers that it may change say so");
    bool sent_any = false;
    try {
      send_in_parts(link_, shipment, pace_, [&](std::size_t done) {
        sent_any = true;
        listener_.on_progress(done, differences_.size());
      });
    } catch (const InputError& error) {
      if (!sent_any && dynamic_cast<const Refusal*>(&error) != nullptr) throw;
      throw InputError(
          fmt::format("{}\nThe load may be partly done. Running it again sends only the rest", error.what()));
    }
  }

  FeedLink& link_;
  const Schema& schema_;
  const importer::ImportedFile& file_;
  const LoadOptions& options_;
  const LoadListener& listener_;
  double pace_ = air_bytes_per_second(link_) * options_.air_percent.value_or(kUsualAirPercent) / 100;
  std::vector<std::string_view> keys_;
  Differences differences_;
  BatchNumbers numbers_;
  LoadSummary::Keys kept_;            ///< The deletes that the servers passed over.
  std::optional<FeedLedger> ledger_;  ///< Fetched after the records have been compared.
  RollPlan plan_;
};

}  // namespace

void load_file(const std::filesystem::path& file, const importer::ImportOptions& spelling,
               const FeedAccess& access, const LoadOptions& options, const LoadListener& listener) {
  FeedLink link = open_link(access, listener.on_note);
  const Schema schema = schema_from_json(ask_text(link, "KESTREL.SCHEMA"));
  const importer::ImportedFile imported = read_file(link, file, schema, spelling);
  for (const std::string& note : imported.notes) listener.on_note(note);
  if (options.replace && imported.bad_rows > 0) {
    throw InputError(
        "nothing was changed: --replace would delete the records of the bad rows, so mend them first");
  }
  LoadTurns turns(imported, options.replace);
  for (unsigned comparisons = 1;;) {
    if (!options.dry_run)
      turns.await(link, [&] { listener.on_note("Waiting for another load of the same records"); });
    std::optional<TurnHolder> holder;
    try {
      // Small loads that come often could otherwise outdate every comparison of a large one.
      if (comparisons > 1 && !options.dry_run) holder.emplace(access, turns);
    } catch (const Refusal& refusal) {
      if (!is_turn_taken(refusal)) throw;
      continue;
    }
    const std::vector<ListedLoad> unfinished = unfinished_loads(link);
    try {
      Attempt(link, schema, imported, options, listener).run(file, unfinished, turns, holder);
      break;
    } catch (const Refusal& refusal) {
      const bool is_forgotten = dynamic_cast<const NoRun*>(&refusal) != nullptr;
      const bool is_outdated = is_forgotten || is_turn_taken(refusal) || unfinished_loads(link) != unfinished;
      if (comparisons++ == kMostComparisons || !is_outdated) throw;
      listener.on_note(
          "Another load or a restore has changed the feed meanwhile, so the file is compared again");
    }
  }
  for (const ListedLoad& load : unfinished_loads(link)) {
    listener.on_note(fmt::format("The load {} is unfinished. Run it again, or give up on it with --clear",
                                 in_quotes(load.name)));
  }
}

void clear_load(std::string_view name, const FeedAccess& access, const Notes& on_note) {
  FeedLink link = open_link(access, on_note);
  send_clear(link, name);
}

void import_ledger(const FeedAccess& access, const LoadOptions& options, const Notes& on_note) {
  if (!std::filesystem::exists(options.bundle_ledger)) return on_note("This bundle has no ledger to import");
  FeedLink link = open_link(access, on_note);
  FeedLedger ledger(link, options.dry_run);
  take_bundle_ledger(link, ledger, options, on_note);
}

}  // namespace kestrel::loader
