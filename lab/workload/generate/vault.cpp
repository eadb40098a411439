#include "lab/workload/generate/vault.h"

#include <array>
#include <deque>

#include "lab/workload/generate/activity.h"
#include "lab/workload/generate/table.h"

namespace kestrel::lab::generate {
namespace {

enum VaultField : std::uint8_t { kAccount, kBalance, kOpened, kState, kSignature, kWitness };
constexpr std::array kVaultColumns = {Column{"account", "text", 11},   Column{"balance", "decimal", 8, 2},
                                      Column{"opened", "int"},         Column{"state", "text", 40},
                                      Column{"signature", "text", 88}, Column{"witness", "text", 52}};
constexpr std::string_view kVaultLetters = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";

class Vault : public Source {
 public:
  explicit Vault(const Scenario& scenario)
      : records_(scenario.records()), random_(scenario.seed, 0), activity_(random_, records_) {}

  void write_schema(TextFile& out) const override { write_table_schema(out, kVaultColumns, ""); }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    write_header(out, kVaultColumns);
    for (std::size_t record = 0; record < records_; ++record) {
      listed.push_back({key_of(record), activity_.interest(record)});
      write_row(out, opening(key_of(record)));
    }
    return listed;
  }

  /// One update in 2,000 opens a subaccount, and as many close one once there are enough.
  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    Batch batch(kVaultColumns);
    for (const std::size_t record : activity_.several_updated(random_, wanted)) {
      if (!random_.chance(0.0005)) {
        batch.set(movement(key_of(record)));
        continue;
      }
      batch.set(opening(subaccounts_.emplace_back(fmt::format("{}-{}", key_of(record), at_ms))));
      if (subaccounts_.size() <= records_ / 2000) continue;
      batch.remove(subaccounts_.front());
      subaccounts_.pop_front();
    }
    batch.write(out, at_ms);
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override { return {.few = R"("balance")"}; }

 private:
  static std::string key_of(std::size_t record) { return fmt::format("AC{:09}", record); }

  std::string token(std::size_t length, std::size_t letters) {
    std::string text(length, ' ');
    for (char& letter : text) letter = kVaultLetters[random_.below(letters)];
    return text;
  }

  /// A few are signed twice over.
  std::string signature() { return token(random_.chance(0.00005) ? 172 : 86 + random_.below(3), 64); }

  Row movement(std::string key) {
    Row row(kVaultColumns.size());
    row[kAccount] = std::move(key);
    row[kBalance] = kVaultColumns[kBalance].spell(random_.between(0, 60'000));
    row[kState] = token(40, 16);
    if (random_.chance(0.01)) row[kSignature] = signature();
    return row;
  }

  Row opening(std::string key) {
    Row row = movement(std::move(key));
    row[kOpened] = fmt::to_string(random_.between(1990, 2020));
    row[kSignature] = signature();
    if (random_.chance(0.9)) row[kWitness] = token(52, 32);
    return row;
  }

  std::size_t records_;
  Random random_;
  Activity activity_;
  std::deque<std::string> subaccounts_;
};

}  // namespace

std::unique_ptr<Source> vault_source(const Scenario& scenario) { return std::make_unique<Vault>(scenario); }

}  // namespace kestrel::lab::generate
