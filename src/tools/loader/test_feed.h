// A feed for tests of loads. It has the servers' own parser, planner and ledger, but no socket, log or clock.
#pragma once

#include <unistd.h>

#include <fstream>

#include "base/record/drop_mark.h"
#include "format/report_codec/section_codec.h"
#include "server/publishers/access.h"
#include "server/resp/work.h"
#include "server/sequencer/committed_state.h"
#include "server/sequencer/proposal.h"
#include "tools/loader/feed_link.h"
#include "tools/loader/old_series.h"
#include "tools/loader/planning.h"

namespace kestrel::loader {

class TestFeed : public FeedRecords {
 public:
  using Commands = std::vector<std::vector<std::string_view>>;

  static Schema old_schema() {
    return schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
        {"name": "close", "type": "int"}, {"name": "bid", "type": "int"}, {"name": "lot", "type": "int"},
        {"name": "tick", "type": "int"}, {"name": "expiry", "type": "timestamp"}, {"name": "name", "type": "text"}]})");
  }

  explicit TestFeed(Schema schema = with_drop_mark(old_schema()), loads::LoadState loads = {})
      : state_(std::in_place, checkpoint::Checkpoint{.time = now_,
                                                     .store = store::Store(std::move(schema)),
                                                     .server_state = sequencer::encode_server_state({}),
                                                     .loads = std::move(loads)}) {}
  ~TestFeed() override { std::filesystem::remove(path_); }

  std::vector<std::string> keys() override {
    std::vector<std::string> keys;
    std::ranges::copy_if(written_, std::back_inserter(keys),
                         [&](const std::string& key) { return has(key); });
    return keys;
  }

  void read(std::span<const std::string_view> keys, const std::vector<FieldIndex>& fields,
            const Visit& visit) override {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      std::optional<Row> values;
      if (const Row row = row_of(keys[index]); !row.empty()) {
        values.emplace();
        for (const FieldIndex field : fields) values->push_back(field < row.size() ? row[field] : Value());
      }
      visit(index, values);
    }
  }

  FeedView view() {
    std::vector<std::string> prefixes = account.key_prefixes;
    if (prefixes.empty()) prefixes.emplace_back();
    if (!account.fields.empty() || !account.may_list) prefixes.clear();
    const loads::Streams known = with_streams(state_->loads()).streams;
    return {*this,    state_->store().schema(), state_->loads(),
            prefixes, known.beside(account.id), known.others(account.id)};
  }

  /// Commits some spelled batches as one version. Throws InputError if one is refused.
  void commit_spelled(const std::vector<std::string>& batches) {
    std::vector<sequencer::Waiting> waiting(batches.size());
    for (std::size_t at = 0; at < batches.size(); ++at)
      waiting[at].submission.batch = std::make_shared<const Batch>(parsed(batches[at]));
    const loads::LoadState loads = with_streams(state_->loads());
    sequencer::LaneLessons lessons;
    sequencer::ProposalBuilder builder(state_->store(), state_->server_state().retries, loads, lessons,
                                       nullptr, SIZE_MAX);
    for (std::size_t done = 0; done < waiting.size();) done += builder.add(std::span(waiting).subspan(done));
    sequencer::Proposal proposal = std::move(builder).finish({kMaxReportBytes}, {}, true);
    apply({.channels = {{proposal.changes.front()}}, .loads = proposal.loads});
    for (const sequencer::Decision& decision : proposal.decisions) {
      if (decision.receipt.status != publishers::Receipt::Status::kAcknowledged)
        throw InputError(decision.receipt.reason);
    }
  }

  void commit(const Commands& commands) {
    std::string spelled;
    for (const auto& words : commands) spelled += request_of(words);
    commit_spelled({spelled});
  }

  /// Any batches `before` go in the same version.
  void send(const LoadPlan& plan, const importer::FileRecords& file = {},
            std::vector<std::string> before = {}) {
    BatchText text(state_->store().schema(), file, plan);
    for (std::size_t step = 0; step < plan.size(); ++step) text.add_step(step);
    for (const std::size_t index : plan.shared) text.add_share(index);
    text.add_declaration();
    text.add_command(
        request_of({"KESTREL.LOAD", "TURN", "0", std::to_string(loads::count_of(state_->loads().turns, 0))}));
    before.push_back(std::move(text).finish().first);
    commit_spelled(before);
  }

  void declare(const std::string& toml, const std::vector<std::string>& adopted = {},
               const std::filesystem::path& bundle = {}) {
    const importer::Source source = importer::parse_source(toml, "the test");
    send(plan_declaration(source, adopted, old_series(view(), bundle), view()));
    apply({.schema = state_->loads().schema_wanted(state_->store().schema())});
    send(plan_adoption(source.name, adopted, old_series(view(), bundle)));
  }

  struct Prepared {
    SourcedFile file;
    LoadPlan plan;
  };
  Prepared prepare(const std::string& text, std::string_view source, const LoadRules& rules) {
    std::ofstream(path_) << text;
    Prepared prepared{read_by_source(importer::InputFile(path_), source, rules.replace, options, view())};
    prepared.plan = plan_load(prepared.file, rules, view());
    guard_drops(prepared.plan, rules);
    return prepared;
  }

  LoadSummary load(const std::string& text, std::string_view source = "", const LoadRules& rules = {}) {
    const Prepared prepared = prepare(text, source, rules);
    send(prepared.plan, prepared.file.content);
    return prepared.plan.summary;
  }

  /// It may drop any share of its keys.
  LoadSummary roll(const std::string& text, std::string_view source = "") {
    return load(text, source, {.replace = true, .max_delete_percent = 100});
  }

  void pass_days(int days) {
    now_ += std::chrono::days(days);
    apply({});
  }

  /// Goes on from what a checkpoint would hold.
  void restart() {
    checkpoint::Checkpoint copy = state_->copy();
    Bytes bytes;
    Writer out(bytes);
    loads::write_load_state(out, copy.loads);
    Reader in(bytes);
    copy.loads = loads::read_load_state(in);
    state_.emplace(std::move(copy));
  }

  /// Goes on with another record of who has streamed, as after an upgrade or a rebuild.
  void lose_streams(loads::Streams others) {
    checkpoint::Checkpoint copy = state_->copy();
    copy.loads.streams = std::move(others);
    state_.emplace(std::move(copy));
  }

  /// As the log of an earlier release would.
  void give_to_series(const Listers& series, const std::vector<std::string>& keys,
                      const loads::SeriesPrefixes& prefixes = {}) {
    loads::LedgerChange change{series};
    std::ranges::transform(keys, std::back_inserter(change.key_hashes), loads::key_hash);
    apply({.loads = {.ledger = {.keys = {change}}, .series_prefixes = prefixes}});
  }

  bool has(std::string_view key) const { return state_->store().has(key); }
  std::string get(std::string_view key, std::string_view name) const {
    const Schema& schema = state_->store().schema();
    const std::size_t field = schema.find(name).value_or(UINT16_MAX);
    const Row row = row_of(key);
    return field < row.size() ? format_value(schema.fields[field], row[field]) : "";
  }
  /// Each key, with a star if it is marked.
  std::string listing() {
    std::string text;
    for (const std::string& key : keys())
      text += (text.empty() ? "" : " ") + key + (get(key, kDropMarkName).empty() ? "" : "*");
    return text;
  }

  static constexpr PublisherId kFirstStream =
      (PublisherId{1} << 32U) + 1;  ///< The id of the first of `streams`.

  publishers::PublisherAccount account;
  std::optional<std::vector<loads::Stream>> streams;  ///< In place of those that the feed knows.
  importer::ImportOptions options;

 private:
  loads::LoadState with_streams(loads::LoadState loads) const {
    if (!streams) return loads;
    loads.streams.terms.clear();
    if (!streams->empty()) loads.streams.written.clear();
    for (PublisherId id = kFirstStream; const loads::Stream& stream : *streams) {
      loads.streams.terms[id] = stream.terms;
      loads.streams.written[id++] = stream.written;
    }
    return loads;
  }

  Row row_of(std::string_view key) const {
    return store::Planner(state_->store())
        .add({.commands = {{Command::Kind::kRead, std::string(key)}}})
        .front()
        .row;
  }

  Batch parsed(const std::string& spelled) {
    resp::Work work{.schema = std::make_shared<const Schema>(state_->store().schema()), .transaction = true};
    work.batch.publisher = account.name;
    work.batch.publisher_id = account.id;
    resp::RequestParser parser;
    parser.append(spelled);
    for (resp::Words words = parser.next(); !words.empty(); words = parser.next())
      resp::add_command(work, resp::find_command(words), words, account);
    for (const Command command : work.batch.commands) written_.insert(command.key);
    return work.batch;
  }

  /// The changes to the ledger pass through their stored form.
  void apply(sequencer::Entry entry) {
    Bytes bytes;
    Writer out(bytes);
    loads::write_load_changes(out, entry.loads);
    Reader in(bytes);
    const loads::SeriesPrefixes never_written = entry.loads.series_prefixes;
    entry.loads = loads::read_load_changes(in);
    entry.loads.series_prefixes = never_written;
    entry.commit.version = state_->store().version() + 1;
    entry.commit.time = now_ += std::chrono::milliseconds(1);
    state_->apply(entry);
  }

  FeedTime now_{std::chrono::sys_days(std::chrono::year(2025) / 2 / 25).time_since_epoch()};
  std::optional<sequencer::CommittedState> state_;
  std::set<std::string> written_;
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("load-test-" + std::to_string(getpid()) + ".csv");
};

/// A source of symbols and closing prices. `more` is further TOML.
inline std::string closes_source(const std::string& name, const std::string& more = "") {
  return "name = '" + name + "'\n" + more + R"(
      key = { columns = ["Symbol"], pattern = "[A-Z:]+[0-9]*" }
      columns = [{ header = "Symbol" }, { header = "Close", field = "close" }])";
}

/// A file of that source. The keys have spaces between them.
inline std::string closes_of(const std::string& keys, int close = 1) {
  std::string text = "Symbol,Close\n";
  std::istringstream in(keys);
  for (std::string key; in >> key;) text += key + "," + std::to_string(close) + "\n";
  return text;
}

/// None if the action is not refused for an objection.
inline std::optional<Objection> objection_to(const std::function<void()>& action) {
  try {
    action();
  } catch (const LoadRefused& refusal) {
    return refusal.objection;
  }
  return std::nullopt;
}

}  // namespace kestrel::loader
