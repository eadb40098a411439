// Times reads of prices through C++ and C from the machine's terminal, and from Redis and LMDB.
// scripts/interface_runs.py builds it.
//
//     timer terminal.toml prices.tsv FOLDER KEYS READS
//
// Each line of the output is a way to read, and the microseconds of each read. With no reads, it loads the
// stores.
#include <hiredis/hiredis.h>
#include <kestrel/kestrel.h>
#include <kestrel/terminal.h>
#include <kestrel/valuation.h>
#include <lmdb.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <numeric>
#include <random>
#include <set>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Keys = std::vector<std::string>;
/// Makes one read, and gives how many of its keys were found.
using Read = std::function<std::size_t()>;
using Prices = std::array<double, 3>;

const Keys kFields = {"bid", "ask", "last"};
constexpr auto kPatience = 5min;

void insist(bool holds, const std::string& what) {
  if (!holds) throw std::runtime_error("it failed: " + what);
}

class Stores {
 public:
  explicit Stores(const std::string& folder) : redis_(redisConnectUnix((folder + "/redis").c_str())) {
    insist(redis_->err == 0 && mdb_env_create(&lmdb_) == 0 && mdb_env_set_mapsize(lmdb_, 1UL << 33U) == 0 &&
               mdb_env_open(lmdb_, folder.c_str(), MDB_NOSYNC, 0600) == 0,
           "opening the stores");
  }

  void load(std::istream& rows) {
    MDB_txn* transaction = begin(0);
    std::size_t count = 0;
    for (std::string key, bid, ask, last; std::getline(rows, key, '\t') >> bid >> ask >> last >> std::ws;
         ++count) {
      redisAppendCommand(redis_, "HSET %s bid %s ask %s last %s", key.c_str(), bid.c_str(), ask.c_str(),
                         last.c_str());
      Prices prices = {std::stod(bid), std::stod(ask), std::stod(last)};
      MDB_val name{key.size(), key.data()};
      MDB_val value{sizeof prices, prices.data()};
      insist(mdb_put(transaction, table_, &name, &value, 0) == 0, "loading LMDB");
      for (int left = count % 1000 == 999 ? 1000 : 0; left > 0; --left) reply();
    }
    for (count %= 1000; count > 0; --count) reply();
    insist(mdb_txn_commit(transaction) == 0, "loading LMDB");
  }

  /// In one transaction, so that the prices are of one moment.
  std::size_t from_redis(const Keys& keys) {
    redisAppendCommand(redis_, "MULTI");
    for (const std::string& key : keys) {
      std::array words = {"HMGET", key.c_str(), "bid", "ask", "last"};
      redisAppendCommandArgv(redis_, words.size(), words.data(), nullptr);
    }
    redisAppendCommand(redis_, "EXEC");
    for (std::size_t queued = 0; queued <= keys.size(); ++queued) reply();
    const std::shared_ptr<redisReply> all = reply();
    return std::count_if(all->element, all->element + all->elements,
                         [](const redisReply* each) { return each->element[0]->str != nullptr; });
  }

  std::size_t from_lmdb(const Keys& keys) {
    MDB_txn* transaction = begin(MDB_RDONLY);
    std::vector<Prices> prices;
    for (const std::string& key : keys) {
      MDB_val name{key.size(), const_cast<char*>(key.data())};
      if (MDB_val value; mdb_get(transaction, table_, &name, &value) == 0)
        std::copy_n(static_cast<const char*>(value.mv_data), sizeof(Prices),
                    reinterpret_cast<char*>(&prices.emplace_back()));
    }
    mdb_txn_abort(transaction);
    return prices.size();
  }

 private:
  MDB_txn* begin(unsigned flags) {
    MDB_txn* transaction = nullptr;
    insist(mdb_txn_begin(lmdb_, nullptr, flags, &transaction) == 0 &&
               mdb_dbi_open(transaction, nullptr, 0, &table_) == 0,
           "LMDB");
    return transaction;
  }

  std::shared_ptr<redisReply> reply() {
    void* made = nullptr;
    insist(redisGetReply(redis_, &made) == REDIS_OK, "Redis");
    return {static_cast<redisReply*>(made), freeReplyObject};
  }

  redisContext* redis_;
  MDB_env* lmdb_ = nullptr;
  MDB_dbi table_ = 0;
};

struct Way {
  std::string line;               ///< Its name, to which the times are added.
  std::function<Read()> prepare;  ///< This is not timed.
};

struct Stopwatch {
  Keys market;
  std::size_t count;
  int reads;
  std::mt19937 dice{std::random_device()()};

  Keys draw() {
    Keys keys(count);
    for (std::string& key : keys) key = market[dice() % market.size()];
    return keys;
  }

  /// Reads are about `pause` apart, so that they meet new versions and cold caches.
  double once(const Read& read, std::chrono::microseconds pause) {
    std::this_thread::sleep_for(pause / 2 + pause * (dice() % 1000) / 1000);
    const auto begun = std::chrono::steady_clock::now();
    const std::size_t found = read();
    const auto taken = std::chrono::steady_clock::now() - begun;
    insist(found + 1 + count / 50 >= count, "too few keys were found");  // The market deletes a few.
    return taken / 1.0us;
  }

  /// The ways take turns, so that other work on the machine slows them alike.
  void time(std::vector<Way> ways, std::chrono::microseconds pause = 20ms) {
    try {
      for (int left = reads; left > 0; --left) {
        for (Way& way : ways) way.line += '\t' + std::to_string(once(way.prepare(), pause));
      }
    } catch (const kestrel::Refused&) {
      for (Way& way : ways) way.line += "\trefused";
    }
    for (const Way& way : ways) std::cout << way.line << std::endl;
  }
};

std::size_t present_in(const kestrel::Answer& answer) {
  return std::ranges::count(answer.table.statuses(), KESTREL_PRESENT) +
         std::ranges::count(answer.records, true, &kestrel::Record::present);
}

class CppReader {
 public:
  explicit CppReader(const char* file) : terminal_(file, {.sharing = kestrel::Sharing::kAttached}) {}

  Read by_names(Keys keys, bool flat) {
    return reading({.keys = std::move(keys), .fields = kFields, .flat = flat});
  }
  Read whole(Keys keys) { return reading({.keys = std::move(keys), .flat = true}); }
  Read valued(const Keys& keys) {
    std::string holdings = "symbol,quantity\n";
    for (const std::string& key : std::set(keys.begin(), keys.end())) holdings += key + ",10\n";
    return [this, holdings, count = keys.size()] {
      const kestrel::PortfolioValue value = kestrel::PortfolioValuer(terminal_, holdings).value(kPatience);
      return count - std::ranges::count(value.lines, "", &kestrel::PortfolioValue::Line::value);
    };
  }
  Read by_handles(Keys keys) {
    return reading(
        {.fields = kFields, .handles = terminal_.resolve(std::move(keys), kPatience), .flat = true});
  }

  /// The answer's numbers are not brought into the processor's cache unless they are used, as a sum does.
  Read watched(const Keys& keys, bool sums) {
    if (!watch_) {
      watch_ = terminal_.watch({.keys = keys, .fields = kFields, .flat = true});
      std::ignore = watch_->read(kPatience);
    }
    return [this, sums] {
      const kestrel::Answer& answer = watch_->read_into(buffer_, kPatience);
      const std::span lasts = answer.table.numbers(2);
      if (sums) sum_ = std::reduce(lasts.begin(), lasts.end());
      return present_in(answer);
    };
  }
  Read watched_anew(const Keys& keys) {
    watched(keys, false);
    return [this] { return present_in(watch_->read(kPatience)); };
  }

 private:
  Read reading(kestrel::Request request) {
    return [this, request = std::move(request)] { return present_in(terminal_.read(request, kPatience)); };
  }

  kestrel::Terminal terminal_;
  std::optional<kestrel::Watch> watch_;
  kestrel::AnswerBuffer buffer_;
  volatile std::int64_t sum_ = 0;
};

class CReader {
 public:
  explicit CReader(const char* file) { check(kestrel_open(file, nullptr, KESTREL_ATTACHED, &terminal_)); }
  ~CReader() {
    kestrel_watch_free(watch_);
    kestrel_request_free(request_);
    kestrel_terminal_free(terminal_);
  }

  Read by_names(const Keys& keys) {
    ask_for(keys);
    return reading(std::bind_front(kestrel_read, terminal_, request_));
  }
  Read watched(const Keys& keys) {
    if (watch_ == nullptr) {
      ask_for(keys);
      check(kestrel_watch_new(terminal_, request_, 0, &watch_));
      watched(keys)();
    }
    return reading(std::bind_front(kestrel_watch_read, watch_));
  }

 private:
  static void check(kestrel_code code) {
    if (code == KESTREL_REFUSED) throw kestrel::Refused(kestrel_reason());
    if (code != KESTREL_OK) throw std::runtime_error(kestrel_reason());
  }
  static Read reading(auto call) {
    return [call] {
      kestrel_answer* answer = nullptr;
      check(call(kPatience / 1ms, &answer));
      const auto present =
          std::count(answer->statuses, answer->statuses + answer->row_count, KESTREL_PRESENT);
      kestrel_answer_free(answer);
      return present;
    };
  }
  void ask_for(const Keys& keys) {
    kestrel_request_free(request_);
    kestrel_request_new(&request_);
    for (const std::string& key : keys) kestrel_request_add_key(request_, key.c_str());
    for (const std::string& field : kFields) kestrel_request_add_field(request_, field.c_str());
  }

  kestrel_terminal* terminal_ = nullptr;
  kestrel_request* request_ = nullptr;
  kestrel_watch* watch_ = nullptr;
};

void time_new_keys(Stopwatch& stopwatch, const char* file, Stores& stores) {
  CReader c(file);
  CppReader cpp(file);
  const auto attaching = [&] {
    return [file, keys = stopwatch.draw()] { return CppReader(file).by_names(keys, true)(); };
  };
  stores.from_lmdb(stopwatch.market);  // This maps its pages into the process.
  stopwatch.time({{"LMDB", [&] { return std::bind_front(&Stores::from_lmdb, &stores, stopwatch.draw()); }},
                  {"Redis", [&] { return std::bind_front(&Stores::from_redis, &stores, stopwatch.draw()); }},
                  {"C", [&] { return c.by_names(stopwatch.draw()); }},
                  {"C++, flat", [&] { return cpp.by_names(stopwatch.draw(), true); }},
                  {"C++, flat, by handles", [&] { return cpp.by_handles(stopwatch.draw()); }},
                  {"C++, records", [&] { return cpp.by_names(stopwatch.draw(), false); }},
                  {"C++, attaching and reading", attaching},
                  {"Whole records: C++", [&] { return cpp.whole(stopwatch.draw()); }},
                  {"Valuation: C++", [&] { return cpp.valued(stopwatch.draw()); }}});
}

/// One way at a time, since each would otherwise find the work done by the one before.
void time_watches(Stopwatch& stopwatch, const char* file) {
  const Keys keys = stopwatch.draw();
  {
    CReader c(file);
    stopwatch.time({{"Watched: C", [&] { return c.watched(keys); }}});
  }
  CppReader cpp(file);
  stopwatch.time({{"Watched: C++, read_into", [&] { return cpp.watched(keys, false); }}});
  stopwatch.time({{"Watched: the same and a sum", [&] { return cpp.watched(keys, true); }}});
  stopwatch.time({{"Watched: the same with no pause", [&] { return cpp.watched(keys, true); }}}, 0us);
  stopwatch.time({{"Watched: C++, read", [&] { return cpp.watched_anew(keys); }}});
}

}  // namespace

int main(int count, char** arguments) {
  insist(count == 6, "usage: timer terminal.toml prices.tsv FOLDER KEYS READS");
  std::ifstream rows(arguments[2]);
  Stores stores(arguments[3]);
  Stopwatch stopwatch{{}, std::stoul(arguments[4]), std::stoi(arguments[5])};
  if (stopwatch.reads == 0) {
    stores.load(rows);
    return 0;
  }
  for (std::string row; std::getline(rows, row);) stopwatch.market.push_back(row.substr(0, row.find('\t')));
  time_new_keys(stopwatch, arguments[1], stores);
  time_watches(stopwatch, arguments[1]);
}
