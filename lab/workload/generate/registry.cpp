#include "lab/workload/generate/registry.h"

#include <array>
#include <deque>
#include <set>

#include "lab/workload/generate/activity.h"
#include "lab/workload/generate/table.h"
#include "lab/workload/generate/vocabulary.h"

namespace kestrel::lab::generate {
namespace {

enum RegistryField : std::uint8_t {
  kNumber,
  kName,
  kStanding,
  kAddress,
  kTown,
  kPurpose,
  kDirector,
  kTaxId,
  kParent,
  kStaff,
  kFiled
};
constexpr std::array kRegistryColumns = {
    Column{"number", "text", 11},   Column{"name", "text", 40},     Column{"standing", "text", 12},
    Column{"address", "text", 32},  Column{"town", "text", 18},     Column{"purpose", "text", 240},
    Column{"director", "text", 28}, Column{"tax_id", "text", 9},    Column{"parent", "text", 11},
    Column{"staff", "int", 8},      Column{"filed", "timestamp", 8}};

constexpr std::array kOffices = {"AN", "BK", "CR", "DL", "EW", "HT", "MS", "NV"};
constexpr std::array kForms = {"Ltd", "GmbH", "& Co.", "Holdings Ltd", "S.A.", "Partners LLP", "B.V.", "Oy"};
constexpr std::array kStandings = {"active", "active", "active", "dormant", "overdue", "liquidation"};
constexpr std::array kWays = {"Road", "Street", "Lane", "Square", "Quay", "Park"};
constexpr std::array kPurposes = {"Retail of", "Wholesale of", "Manufacture of",
                                  "Repair of", "Hire of",      "Advice on"};
constexpr std::array kJoiners = {"and", "for", "with", "or", "in"};
/// What an amendment changes, besides the time of filing.
constexpr std::array kAmended = {kStaff,    kStaff,    kStaff,   kStaff,   kStanding,
                                 kStanding, kDirector, kAddress, kPurpose, kName};

constexpr double kNewParentShare = 0.1;  ///< Of updates. They fall on all records alike.
constexpr double kTurnoverShare = 0.01;  ///< Of updates list a company, and as many strike one off.
constexpr double kRestoredShare = 0.3;   ///< Of listings bring back a number that was struck off.
constexpr std::int64_t kOpeningS = 1'790'000'000;
constexpr std::int64_t kSecondNs = 1'000'000'000;

class Registry : public Source {
 public:
  explicit Registry(const Scenario& scenario)
      : random_(scenario.seed, 0), activity_(random_, scenario.records()) {
    const std::size_t records = scenario.records();
    while (keys_.size() < records) take_number(keys_.size() * kOffices.size() / records);
  }

  void write_schema(TextFile& out) const override { write_table_schema(out, kRegistryColumns, ""); }

  std::vector<Readable> write_records(TextFile& out) override {
    constexpr std::size_t kYearS = 31'536'000;
    std::vector<Readable> listed;
    write_header(out, kRegistryColumns);
    for (std::size_t company = 0; company < keys_.size(); ++company) {
      listed.push_back({keys_[company], activity_.interest(company)});
      write_row(out, whole_row(company, kOpeningS - static_cast<std::int64_t>(random_.below(kYearS))));
    }
    return listed;
  }

  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    const std::int64_t now_s = kOpeningS + at_ms / 1000;
    Batch batch(kRegistryColumns);
    std::set<std::size_t> touched;
    const auto may_change = [&](std::size_t company) {
      return listed_[company] && touched.insert(company).second;
    };
    while (batch.size() < wanted) {
      const double kind = random_.unit();
      if (kind < kTurnoverShare) {
        const std::size_t company = next_listing(touched);
        touched.insert(company);
        batch.set(whole_row(company, now_s));
      } else if (kind < 2 * kTurnoverShare) {
        if (const std::size_t company = any_company(); may_change(company)) strike_off(batch, company);
      } else if (kind < 2 * kTurnoverShare + kNewParentShare) {
        if (const std::size_t company = any_company(); may_change(company))
          batch.set(amendment(company, kParent, now_s));
      } else if (const std::size_t company = activity_.next_updated(random_); may_change(company)) {
        batch.set(amendment(company, kAmended[random_.below(kAmended.size())], now_s));
      }
    }
    batch.write(out, at_ms);
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override {
    return {.few = R"("name","standing")", .link = "parent"};
  }

 private:
  std::size_t any_company() { return random_.below(keys_.size()); }

  std::size_t take_number(std::size_t office) {
    last_numbers_[office] += 1 + static_cast<std::size_t>(random_.exponential(3));
    keys_.push_back(fmt::format("{}/{:08}", kOffices[office], last_numbers_[office]));
    listed_.push_back(true);
    return keys_.size() - 1;
  }

  std::size_t next_listing(const std::set<std::size_t>& touched) {
    if (struck_off_.empty() || touched.contains(struck_off_.front()) || !random_.chance(kRestoredShare))
      return take_number(random_.below(kOffices.size()));
    const std::size_t company = struck_off_.front();
    struck_off_.pop_front();
    listed_[company] = true;
    return company;
  }

  void strike_off(Batch& batch, std::size_t company) {
    listed_[company] = false;
    struck_off_.push_back(company);
    batch.remove(keys_[company]);
  }

  Row filing(std::size_t company, std::int64_t filed_s) {
    Row row(kRegistryColumns.size());
    row[kNumber] = keys_[company];
    row[kFiled] = fmt::to_string(filed_s * kSecondNs);
    return row;
  }

  Row whole_row(std::size_t company, std::int64_t filed_s) {
    Row row = filing(company, filed_s);
    for (int field = kName; field < kFiled; ++field) row[field] = draw(static_cast<RegistryField>(field));
    return row;
  }

  Row amendment(std::size_t company, RegistryField field, std::int64_t filed_s) {
    Row row = filing(company, filed_s);
    row[field] = draw(field);
    return row;
  }

  /// A braced list draws its parts in order, on every compiler.
  static std::string phrase(std::initializer_list<std::string_view> parts) {
    return fmt::to_string(fmt::join(parts, " "));
  }

  std::string purpose() {
    std::string text = phrase({random_.favourite(kPurposes), things_.draw(random_)});
    for (int left = random_.between(2, 16); left > 0; --left)
      text = phrase({text, random_.favourite(kJoiners), things_.draw(random_)});
    return text;
  }

  std::string draw(RegistryField field) {
    switch (field) {
      case kName:
        return phrase({names_.draw(random_), things_.draw(random_), random_.favourite(kForms)});
      case kStanding:
        return random_.favourite(kStandings);
      case kAddress:
        return phrase({fmt::to_string(1 + std::llround(random_.exponential(40))), streets_.draw(random_),
                       random_.favourite(kWays)});
      case kTown: {
        const std::size_t town = towns_.draw_rank(random_);
        return fmt::format("{} {}", 1000 + 37 * town % 9000, towns_[town]);
      }
      case kPurpose:
        return purpose();
      case kTaxId:
        return fmt::format("{:09}", random_.below(1'000'000'000));
      case kDirector:
        return phrase({names_.draw(random_) + ",", given_names_.draw(random_)});
      case kParent:
        return keys_[any_company()];
      default:
        return fmt::to_string(std::llround(random_.log_normal(6, 1.5)));
    }
  }

  Random random_;
  Activity activity_;
  Vocabulary names_{random_, 50'000};
  Vocabulary given_names_{random_, 600};
  Vocabulary streets_{random_, 8000};
  Vocabulary towns_{random_, 1500};
  Vocabulary things_{random_, 6000};
  std::array<std::size_t, kOffices.size()> last_numbers_{};
  std::vector<std::string> keys_;
  std::vector<bool> listed_;
  std::deque<std::size_t> struck_off_;
};

}  // namespace

std::unique_ptr<Source> registry_source(const Scenario& scenario) {
  return std::make_unique<Registry>(scenario);
}

}  // namespace kestrel::lab::generate
