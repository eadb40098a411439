#include "lab/desk/asker.h"

#include <iostream>
#include <set>
#include <thread>

namespace kestrel::lab {
namespace {

struct CellDigest {
  Digest operator()(std::monostate /*none*/) const { return kNoValue; }
  Digest operator()(std::int64_t number) const { return digest_number(number, 0); }
  Digest operator()(Decimal number) const { return digest_number(number.digits, number.scale); }
  Digest operator()(Timestamp time) const { return digest_number(time.time_since_epoch().count(), 0); }
  Digest operator()(const std::string& text) const { return digest_text(text); }
  Digest operator()(const Blob& bytes) const { return digest_text(as_text(bytes)); }
};

}  // namespace

std::shared_ptr<const Holding> Asker::hold(Portfolio portfolio) const {
  auto holding = std::make_shared<Holding>();
  holding->request.keys = std::exchange(portfolio.keys, {});
  if (!portfolio.whole) {
    auto& names = holding->request.fields.emplace();
    for (const std::size_t field : portfolio.fields) names.push_back(layout_.name_of(field));
  }
  try {
    if (portfolio.standing) holding->watch = terminal_.watch(holding->request);
  } catch (const Refused& refusal) {
    log_.write(ReadRefused{now(), refusal.what()});
  }
  holding->portfolio = std::move(portfolio);
  return holding;
}

// A terminal refuses a read while its other reads fill the cache, so that one is asked again.
void Asker::ask(const Holding& holding, const Ask& ask, Time deadline) const {
  for (bool first = true; now() < deadline; first = false) {
    try {
      const Wait wait(deadline - now());
      return ask.purpose == Purpose::kPinned ? read_pinned(holding, ask, wait)
                                             : read_current(holding, ask, wait);
    } catch (const Refused& refusal) {
      if (first) log_.write(ReadRefused{now(), refusal.what()});
      std::this_thread::sleep_for(std::chrono::seconds(1));
    } catch (const TerminalError&) {
      return;  // The checker sees a read without an answer.
    }
  }
}

void Asker::read_current(const Holding& holding, const Ask& ask, const Wait& wait) const {
  if (!holding.portfolio.follows && !holding.watch) return race_a_mark(holding, ask, wait);
  Answered answered{.ask = ask, .began = now()};
  if (!holding.portfolio.follows) {
    const Answer answer = holding.watch ? holding.watch->read(wait) : terminal_.read(holding.request, wait);
    answered.at = now();
    add_records(answered, answer);
    record(answered, answer.stamp);
    return;
  }
  const auto read_and_follow = [&](Transaction& transaction) {
    answered = {.ask = ask, .began = answered.began};
    const Answer& first = transaction.read(holding.request);
    const Request more = followers(holding, first);
    const Answer* second = more.keys.empty() ? nullptr : &transaction.read(more);
    add_records(answered, first);
    if (second != nullptr) add_records(answered, *second);
  };
  const Stamp stamp = terminal_.transact(read_and_follow, wait);
  answered.at = now();
  record(answered, stamp);
}

// The same records are also read at the next mark, and whichever answer comes first is taken.
void Asker::race_a_mark(const Holding& holding, const Ask& ask, const Wait& wait) const {
  const Time began = now();
  std::stop_source decided;
  const Wait racing(wait.deadline, decided.get_token());
  const auto read_at_next_mark = [&] {
    const Time pinned_at = now();
    Answer first = terminal_.pin(terminal_.status().stamp.time + std::chrono::milliseconds(100))
                       .read(holding.request, racing);
    if (!decided.request_stop()) return;
    // It is recorded as a pin's two steps. As a declared read, it could go back behind an earlier answer.
    Answer second = first;
    const std::size_t split = Portfolio::first_step(first.records.size(), false);
    first.records.resize(split);
    second.records.erase(second.records.begin(), second.records.begin() + static_cast<std::ptrdiff_t>(split));
    for (const auto& [step, answer] : {std::pair(Step::kFirst, &first), std::pair(Step::kSecond, &second)}) {
      Answered answered{.ask = ask, .step = step, .began = pinned_at, .at = now()};
      add_records(answered, *answer);
      record(answered, answer->stamp);
    }
    const std::chrono::duration<double> age = first.stamp.age;
    std::cout << "a mark won, at an age of " << age.count() << " s" << std::endl;
  };
  const std::jthread at_mark([&] {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
      if (decided.stop_requested()) return;
      try {
        read_at_next_mark();
      } catch (const Aborted&) {
        continue;
      } catch (const TerminalError&) {
        return;
      }
    }
  });
  try {
    const Answer answer = terminal_.read(holding.request, racing);
    if (!decided.request_stop()) return;
    Answered answered{.ask = ask, .began = began, .at = now()};
    add_records(answered, answer);
    record(answered, answer.stamp);
  } catch (const TerminalError&) {
    if (decided.request_stop()) throw;
  }
}

void Asker::read_pinned(const Holding& holding, const Ask& ask, const Wait& wait) const {
  Time began = now();
  const auto read_step = [&](const Snapshot& snapshot, const Request& request, Step step) {
    Answer answer = snapshot.read(request, wait);
    Answered answered{.ask = ask, .step = step, .began = began, .at = now()};
    began = answered.at;
    add_records(answered, answer);
    record(answered, answer.stamp);
    return answer;
  };
  const auto& keys = holding.request.keys;
  const bool follows = holding.portfolio.follows;
  const auto middle = keys.begin() + static_cast<std::ptrdiff_t>(Portfolio::first_step(keys.size(), follows));
  const auto read_both = [&](const Snapshot& snapshot) {
    try {
      Request request{{keys.begin(), middle}, holding.request.fields};
      const Answer first = read_step(snapshot, request, Step::kFirst);
      request.keys.assign(middle, keys.end());
      read_step(snapshot, follows ? followers(holding, first) : request, Step::kSecond);
    } catch (const Aborted&) {
      began = now();
      log_.write(PinAborted{began});
      throw;
    }
  };
  terminal_.with_snapshot(read_both, wait);
}

Request Asker::followers(const Holding& holding, const Answer& answer) const {
  const std::size_t column = answer.column(layout_.name_of(holding.portfolio.followed_field));
  Request request{.fields = holding.request.fields};
  std::set<std::string> seen;
  for (const Record& record : answer.records) {
    if (!record.present) continue;
    std::string key = to_text(record.cells[column]);
    if (!key.empty() && seen.insert(key).second) request.keys.push_back(std::move(key));
  }
  return request;
}

void Asker::add_records(Answered& answered, const Answer& answer) const {
  std::vector<std::size_t> fields;
  for (const FieldInfo& field : answer.fields) fields.push_back(layout_.index_of(field.name));
  for (const Record& record : answer.records) {
    const Digest key = digest_text(record.key);
    Digest digest = record.present ? digest_listed(key) : digest_absent(key);
    for (std::size_t column = 0; column < record.cells.size(); ++column) {
      const Cell& cell = record.cells[column];
      const bool is_key = fields.at(column) == layout_.key_field();
      digest += digest_field(fields[column], is_key ? digest_text(to_text(cell)) : visit(CellDigest{}, cell));
    }
    answered.add(digest);
  }
}

void Asker::record(Answered& answered, const Stamp& stamp) const {
  answered.given = run_time(stamp.given.time_since_epoch());
  answered.lineage = stamp.lineage;
  answered.version = stamp.version;
  log_.write(std::move(answered));
  log_.flush();
}

}  // namespace kestrel::lab
