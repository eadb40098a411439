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
#include <lmdb.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <random>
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

  /// `prepare` is not timed. Reads are about `pause` apart, so that they meet new versions and cold caches.
  void time(const char* name, const std::function<Read()>& prepare,
            std::chrono::microseconds pause = 20ms) try {
    std::cout << name;
    for (int left = reads; left > 0; --left) {
      const Read read = prepare();
      std::this_thread::sleep_for(pause / 2 + pause * (dice() % 1000) / 1000);
      const auto begun = std::chrono::steady_clock::now();
      const std::size_t found = read();
      const auto taken = std::chrono::steady_clock::now() - begun;
      insist(found + 1 + count / 50 >= count, "too few keys were found");  // The market deletes a few.
      std::cout << '\t' << taken / 1.0us;
    }
    std::cout << std::endl;
  } catch (const kestrel::Refused&) {
    std::cout << "\trefused" << std::endl;
  }
};

std::size_t present_in(const kestrel::Answer& answer) {
  return std::ranges::count(answer.table.statuses(), KESTREL_PRESENT) +
         std::ranges::count(answer.records, true, &kestrel::Record::present);
}

void time_library(Stopwatch& stopwatch, const char* file) {
  const kestrel::TerminalOptions attached{.sharing = kestrel::Sharing::kAttached};
  kestrel::Terminal terminal(file, attached);
  const auto reading = [&](kestrel::Request request) -> Read {
    return
        [&terminal, request = std::move(request)] { return present_in(terminal.read(request, kPatience)); };
  };
  const auto flat = [&] {
    return kestrel::Request{.keys = stopwatch.draw(), .fields = kFields, .flat = true};
  };
  stopwatch.time("C++, records", [&] { return reading({stopwatch.draw(), kFields}); });
  stopwatch.time("C++, flat", [&] { return reading(flat()); });
  stopwatch.time("C++, flat, by handles", [&] {
    return reading(
        {.fields = kFields, .handles = terminal.resolve(stopwatch.draw(), kPatience), .flat = true});
  });
  stopwatch.time("C++, attaching and reading", [&] {
    return [&, request = flat()] {
      return present_in(kestrel::Terminal(file, attached).read(request, kPatience));
    };
  });
  std::optional<kestrel::Watch> watch;
  const auto watching = [&] {
    if (!watch) std::ignore = watch.emplace(terminal.watch(flat())).read(kPatience);
    return [&] { return present_in(watch->read(kPatience)); };
  };
  stopwatch.time("C++, flat, watched", watching);
  kestrel::Answer reused;
  const auto reusing = [&] {
    watching();
    return [&] {
      watch->read_into(reused, kPatience);
      return present_in(reused);
    };
  };
  stopwatch.time("C++, flat, watched, read_into", reusing);
  stopwatch.time("The same with no pause", reusing, 0us);
}

void time_c(Stopwatch& stopwatch, const char* file) {
  kestrel_terminal* terminal = nullptr;
  kestrel_request* request = nullptr;
  insist(kestrel_open(file, nullptr, KESTREL_ATTACHED, &terminal) == KESTREL_OK, "attaching");
  stopwatch.time("C", [&] {
    kestrel_request_free(request);
    kestrel_request_new(&request);
    for (const std::string& key : stopwatch.draw()) kestrel_request_add_key(request, key.c_str());
    for (const std::string& field : kFields) kestrel_request_add_field(request, field.c_str());
    return [&] {
      kestrel_answer* answer = nullptr;
      insist(kestrel_read(terminal, request, kPatience / 1ms, &answer) == KESTREL_OK, "reading");
      const std::shared_ptr<kestrel_answer> freed(answer, kestrel_answer_free);
      return std::count(answer->statuses, answer->statuses + answer->row_count, KESTREL_PRESENT);
    };
  });
  kestrel_request_free(request);
  kestrel_terminal_free(terminal);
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
  time_c(stopwatch, arguments[1]);
  time_library(stopwatch, arguments[1]);
  stopwatch.time("Redis", [&] { return std::bind_front(&Stores::from_redis, &stores, stopwatch.draw()); });
  // This is what the machine allows a watch, after the same pause.
  const std::vector<std::int64_t> words(kestrel::RecordTable::words_for(stopwatch.count, kFields.size() + 2),
                                        1);
  std::vector<std::int64_t> copy = words;
  stopwatch.time("A bare copy of as many bytes", [&] { return [&] { return (copy = words).size(); }; });
  stores.from_lmdb(stopwatch.market);  // This maps its pages into the process.
  stopwatch.time("LMDB", [&] { return std::bind_front(&Stores::from_lmdb, &stores, stopwatch.draw()); });
}
