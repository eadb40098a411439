#include "lab/workload/generate/hostile.h"

#include <set>
#include <utility>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {
namespace {

constexpr std::size_t kPayloadBytes = 200;

std::string key_of(std::size_t record) { return fmt::format("R{:08}", record); }

class Hostile : public Source {
 public:
  explicit Hostile(const Scenario& scenario) : records_(scenario.records()), random_(scenario.seed, 0) {}

  void write_schema(TextFile& out) const override {
    out.print(R"({{"key": "symbol", "fields": [{{"name": "symbol", "type": "text", "width": 9}}, )"
              R"({{"name": "payload", "type": "bytes", "width": {}}}]}})"
              "\n",
              kPayloadBytes);
  }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    out.print("symbol,payload\n");
    for (std::size_t record = 0; record < records_; ++record) {
      listed.push_back({key_of(record)});
      out.print("{},{}\n", listed.back().key, payload());
    }
    return listed;
  }

  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    std::set<std::size_t> chosen;
    while (chosen.size() < wanted) chosen.insert(random_.below(records_));
    out.print(R"({{"at_ms":{},"set":{{)", at_ms);
    for (const char* comma = ""; const std::size_t record : chosen) {
      out.print(R"({}"{}":{{"payload":"{}"}})", std::exchange(comma, ","), key_of(record), payload());
    }
    out.print("}}}}\n");
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override { return {.few = R"("payload")"}; }

 private:
  std::string payload() { return random_.hex(kPayloadBytes); }

  std::size_t records_;
  Random random_;
};

}  // namespace

std::unique_ptr<Source> hostile_source(const Scenario& scenario) {
  return std::make_unique<Hostile>(scenario);
}

}  // namespace kestrel::lab::generate
