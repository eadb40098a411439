#include "lab/workload/generate/sealed.h"

#include <array>

#include "lab/workload/generate/activity.h"
#include "lab/workload/generate/table.h"

namespace kestrel::lab::generate {
namespace {

constexpr std::array kSealedColumns = {Column{"envelope", "text", 10}, Column{"front", "bytes", 87},
                                       Column{"back", "bytes", 88}};

class Sealed : public Source {
 public:
  explicit Sealed(const Scenario& scenario)
      : records_(scenario.records()), random_(scenario.seed, 0), activity_(random_, records_) {}

  void write_schema(TextFile& out) const override { write_table_schema(out, kSealedColumns, ""); }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    write_header(out, kSealedColumns);
    for (std::size_t record = 0; record < records_; ++record) {
      listed.push_back({key_of(record), activity_.interest(record)});
      write_row(out, {key_of(record), noise(1), noise(2)});
    }
    return listed;
  }

  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    Batch batch(kSealedColumns);
    for (const std::size_t record : activity_.several_updated(random_, wanted)) {
      Row row = {key_of(record), "", ""};
      const std::size_t half = 1 + random_.below(2);
      row[half] = noise(half);
      batch.set(row);
    }
    batch.write(out, at_ms);
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override { return {.few = R"("front")"}; }

 private:
  static std::string key_of(std::size_t record) { return fmt::format("E-{:08}", record); }
  std::string noise(std::size_t column) {
    return random_.hex(static_cast<std::size_t>(kSealedColumns[column].width));
  }

  std::size_t records_;
  Random random_;
  Activity activity_;
};

}  // namespace

std::unique_ptr<Source> sealed_source(const Scenario& scenario) { return std::make_unique<Sealed>(scenario); }

}  // namespace kestrel::lab::generate
