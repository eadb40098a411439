// The files in tests/holdings, whose README.md gives their form.
#include <gmock/gmock.h>

#include <fstream>

#include "expected_failure.h"
#include "terminal/proposer/test_desk.h"

namespace kestrel::valuation {
namespace {

struct SampleFile {
  std::string name;
  std::string total;
  std::string text;
  std::multimap<std::string, std::string> notes;

  [[nodiscard]] std::string note(const std::string& key) const {
    const auto found = notes.find(key);
    return found == notes.end() ? "" : found->second;
  }

  /// With the shipped layouts, and nothing confirmed.
  [[nodiscard]] Desk new_desk() const {
    Desk desk{.feed = "price currency", .file = {.layouts = layouts_with_shipped({})}};
    if (notes.contains("feed")) desk.feed = note("feed");
    return desk;
  }

  /// What an owner who knows the file gets, who takes the proposer's guess wherever the notes make no choice.
  std::string under_true_layout(Desk& desk) const try {
    desk.file.choices = {{},
                         note("key_column"),
                         note("quantity_column"),
                         note("decimal_mark"),
                         note("ignore_columns"),
                         note("only")};
    Answers answers;
    for (const auto& [key, value] : notes) {
      if (key == "alias") desk.file.aliases.merge(read_aliases(csv::whole_text(value)));
      if (key == "set") answers[value.substr(0, value.rfind('='))] = value.substr(value.rfind('=') + 1);
    }
    for (std::size_t before = SIZE_MAX; std::exchange(before, answers.size()) != answers.size();) {
      desk.value(text, answers);
      for (const Question& question : desk.questions()) {
        if (question.blocks() && !question.assumed.empty()) answers.emplace(question.id, question.assumed);
      }
    }
    return desk.confirm(text, answers);
  } catch (const InputError& error) {
    return error.what();
  }
};

std::vector<SampleFile> files_in(std::initializer_list<std::string> collections) {
  std::vector<SampleFile> files;
  for (const std::string& collection : collections) {
    std::ifstream stream(KESTREL_HOLDINGS "/" + collection);
    EXPECT_TRUE(stream) << collection;
    for (std::string line; std::getline(stream, line);) {
      if (const std::size_t arrow = line.find(" => "); line.starts_with("== ")) {
        files.push_back({line.substr(3, arrow - 3), line.substr(arrow + 4)});
        if (collection == "named.txt") files.back().notes.emplace("feed", "price currency name");
      } else if (const std::size_t colon = line.find(": "); line.starts_with("-- ")) {
        files.back().notes.emplace(line.substr(3, colon - 3), line.substr(colon + 2));
      } else {
        files.back().text += line + "\n";
      }
    }
  }
  return files;
}

std::vector<SampleFile> ordinary_files() {
  return files_in({"ordinary.txt", "named.txt", "ordinary_small.txt"});
}
std::vector<SampleFile> tricky_files() {
  return files_in({"tricky.txt", "tricky_small.txt", "homemade.txt"});
}

std::string first_try(const SampleFile& file, Desk& desk) try {
  return desk.value(file.text);
} catch (const InputError& error) {
  return std::string("refused: ") + error.what();
}

TEST(WholeFiles, NinetyNineInAHundredOrdinaryOnesGiveTheirNumberAtFirstTry) {
  const std::vector<SampleFile> files = ordinary_files();
  std::string misses;
  std::size_t right = 0;
  std::size_t complete = 0;
  std::size_t asking = 0;
  for (const SampleFile& file : files) {
    Desk desk = file.new_desk();
    const std::string total = first_try(file, desk);
    const bool is_right =
        (total == file.total || total == "unconfirmed " + file.total) && desk.last.unvalued == 0;
    EXPECT_TRUE(is_right || desk.last.partial()) << file.name << " gave " << total;
    right += is_right ? 1 : 0;
    complete += total == file.total ? 1 : 0;
    asking += desk.open().empty() ? 0 : 1;
    if (!is_right) misses += fmt::format("{} gave {}, not {}\n", file.name, total, file.total);
  }
  fmt::print("{} of {} are right, {} are complete, and {} have an open question\n", right, files.size(),
             complete, asking);
  EXPECT_GE(100 * right, 99 * files.size()) << misses;
}

TEST(WholeFiles, NoTrickyOneIsWrongAndComplete) {
  for (const SampleFile& file : tricky_files()) {
    Desk desk = file.new_desk();
    const std::string total = first_try(file, desk);
    EXPECT_TRUE(desk.last.partial() || total == file.total) << file.name << " gave " << total << "\n"
                                                            << file.text;
  }
}

TEST(WholeFiles, EachIsRightAndCompleteUnderItsTrueLayout) {
  for (const auto& files : {ordinary_files(), tricky_files()}) {
    for (const SampleFile& file : files) {
      if (!file.total.starts_with('?') && !file.notes.contains("beyond")) {
        Desk desk = file.new_desk();
        EXPECT_EQ(file.under_true_layout(desk), file.total) << file.name << "\n" << file.text;
      }
    }
  }
}

/// The tricky files that are wrong and complete at a desk that has confirmed all the ordinary ones.
std::vector<std::string> wrong_under_ordinary_layouts() {
  std::vector<SavedLayout> layouts = layouts_with_shipped({});
  for (const SampleFile& file : ordinary_files()) {
    Desk desk = file.new_desk();
    desk.file.layouts = layouts;
    if (file.under_true_layout(desk) == file.total) layouts = desk.file.layouts;
  }
  std::vector<std::string> wrong;
  for (const SampleFile& file : tricky_files()) {
    Desk desk = file.new_desk();
    desk.file.layouts = layouts;
    const std::string total = first_try(file, desk);
    if (!total.starts_with("refused") && !desk.last.partial() && total != file.total)
      wrong.push_back(file.name);
  }
  return wrong;
}

TEST(WholeFiles, OnlyTheNamedTrickyOnesPassUnderTheLayoutOfAnOrdinaryOne) {
  std::vector<std::string> named;
  for (const SampleFile& file : tricky_files()) {
    if (file.notes.contains("passes")) named.push_back(file.name);
  }
  EXPECT_THAT(wrong_under_ordinary_layouts(), testing::ContainerEq(named));
}

TEST(WholeFiles, NoTrickyOnePassesUnderTheLayoutOfAnOrdinaryOne) {
  const std::size_t wrong = wrong_under_ordinary_layouts().size();
  expect_failure("wrong and complete", [&] { EXPECT_EQ(wrong, 0U) << "some are wrong and complete"; });
}

TEST(WholeFiles, ThoseOfTheTrialsReachTheirTotalsAndTheNextDaysNeedNoStep) {
  const std::vector<SampleFile> files = files_in({"trials.txt"});
  for (std::size_t day = 0; day + 1 < files.size(); day += 2) {
    const SampleFile& next = files[day + 1];
    Desk desk = files[day].new_desk();
    desk.file.portfolio = files[day].name;
    EXPECT_EQ(files[day].under_true_layout(desk), files[day].total) << files[day].name;
    if (next.notes.contains("asks")) {
      EXPECT_EQ(desk.value(next.text), "unconfirmed " + next.total) << next.name;
      std::vector<Question> open = desk.questions();
      std::erase_if(open, [](const Question& question) { return !question.blocks(); });
      ASSERT_EQ(open.size(), 1U) << next.name;
      EXPECT_EQ(open[0].id + "=" + open[0].assumed, next.note("asks"));
      EXPECT_EQ(desk.confirm(next.text, {{open[0].id, open[0].assumed}}), next.total) << next.name;
    }
    EXPECT_EQ(desk.value(next.text), next.total)
        << next.name << ": " << testing::PrintToString(desk.last.portfolio->assumed);
  }
}

TEST(WholeFiles, DownloadsThatNoShippedLayoutSettlesNeedOneStep) {
  const std::vector<SampleFile> files = files_in({"ordinary.txt"});
  for (const char* name : {"An options platform's position statement", "A fund's daily list",
                           "An Australian bank that heads its symbols Code"}) {
    const auto file = std::ranges::find(files, name, &SampleFile::name);
    ASSERT_NE(file, files.end()) << name;
    Desk desk = file->new_desk();
    EXPECT_EQ(desk.value(file->text), "unconfirmed " + file->total) << name;
    EXPECT_EQ(file->under_true_layout(desk), file->total) << name;
  }
}

TEST(WholeFiles, EachShippedLayoutIsFoundByEachOfItsHeaders) {
  for (const SavedLayout& shipped : layouts_with_shipped({})) {
    for (const Table& table : shipped.layout.tables) {
      ASSERT_TRUE(table.has_header()) << shipped.name;
      Row header;
      for (const Column& column : table.columns) header.cells.push_back(column.header);
      while (header.cells.back().empty()) header.cells.pop_back();
      const Sheet sheet{.rows = {{.cells = {"A title"}}, header}};
      EXPECT_EQ(
          std::ranges::count(layouts_with_shipped({}, {}, "", &sheet), shipped.name, &SavedLayout::name), 1)
          << shipped.name;
    }
  }
  const Sheet plain{.rows = {{.cells = {"Symbol", "Quantity"}}}};
  EXPECT_TRUE(layouts_with_shipped({}, {}, "", &plain).empty());
}

TEST(WholeFiles, DownloadsWithAShippedLayoutAreCompleteWithNoStep) {
  std::set<std::string> unused;
  for (const SavedLayout& shipped : layouts_with_shipped({})) unused.insert(shipped.name);
  ASSERT_FALSE(unused.empty());
  for (const SampleFile& file :
       files_in({"ordinary.txt", "named.txt", "ordinary_small.txt", "downloads.txt"})) {
    if (!file.notes.contains("layout")) continue;
    Desk desk = file.new_desk();
    EXPECT_EQ(desk.value(file.text), file.total)
        << file.name << ": " << testing::PrintToString(desk.last.portfolio->assumed);
    EXPECT_EQ(desk.last.portfolio->layout_name, file.note("layout"));
    unused.erase(file.note("layout"));
  }
  EXPECT_THAT(unused, testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::valuation
