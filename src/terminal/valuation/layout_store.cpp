#include "terminal/valuation/layout_store.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "base/csv/column_name.h"
#include "base/csv/row_reader.h"
#include "base/os/file.h"
#include "base/record/basics.h"
#include "terminal/valuation/cells.h"
#include "terminal/valuation/own_choices.h"

namespace kestrel::valuation {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostSavedLayouts = 1000;
constexpr std::size_t kLongestStem = 40;
constexpr std::string_view kPortfoliosFolder = "portfolios";

std::vector<fs::path> layout_files(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (entry.path().extension() == ".toml") files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

/// To parse them all takes longer than a valuation, so each is known by its headers until a file has one.
class ShippedLayout {
 public:
  ShippedLayout(std::string_view file, std::string_view text) : file_(file), text_(text) {
    constexpr std::string_view kHeader = "{ header = \"";
    for (std::string_view rest = text; !rest.empty();) {
      const std::string_view line = csv::trimmed(rest.substr(0, rest.find('\n')));
      rest.remove_prefix(std::min(rest.find('\n'), rest.size() - 1) + 1);
      if (line == "[[tables]]") headers_.emplace_back();
      if (line.starts_with(kHeader))
        headers_.back().push_back(
            line.substr(kHeader.size(), line.find('"', kHeader.size()) - kHeader.size()));
    }
    for (std::vector<std::string_view>& header : headers_) {
      while (!header.empty() && header.back().empty()) header.pop_back();
    }
  }

  [[nodiscard]] bool may_concern(const Sheet& sheet) const {
    return std::ranges::any_of(headers_, [&](const std::vector<std::string_view>& header) {
      return std::ranges::any_of(sheet.rows, [&](const Row& row) {
        return std::ranges::equal(header, row.cells, csv::same_header);
      });
    });
  }

  const SavedLayout& parsed() {
    std::call_once(once_, [&] { parsed_ = {fs::path(file_).stem(), parse_layout(text_), true}; });
    return parsed_;
  }

 private:
  std::string_view file_;
  std::string_view text_;
  std::vector<std::vector<std::string_view>> headers_;  ///< By table, as a row's cells would be.
  std::once_flag once_;
  SavedLayout parsed_;
};

std::list<ShippedLayout>& shipped_layouts() {
  static std::list<ShippedLayout> shipped = [] {
    const std::vector<std::pair<const char*, const char*>> files = {
#include "shipped_layouts.inc"
    };
    std::list<ShippedLayout> layouts;
    for (const auto& [name, text] : files) layouts.emplace_back(name, text);
    return layouts;
  }();
  return shipped;
}

/// Those whose names start so.
SavedLayouts layouts_in(const fs::path& folder, const std::string& start = "") {
  SavedLayouts layouts;
  for (const fs::path& file : layout_files(folder)) {
    if (!file.filename().string().starts_with(start)) continue;
    try {
      const Bytes text = os::read_file(file);
      layouts.push_back({file.stem(), parse_layout(std::string(text.begin(), text.end()))});
    } catch (const std::runtime_error& error) {
      throw InputError(fmt::format("the layout {}: {}", file.string(), error.what()));
    }
  }
  return layouts;
}

/// Each day's file of a portfolio with no name has its own layout. To drop one only makes that file ask
/// again.
void drop_oldest_unnamed(const fs::path& folder) {
  std::vector<fs::path> files = layout_files(folder);
  if (files.size() < kMostSavedLayouts) return;
  std::erase_if(files, [](const fs::path& file) { return is_named(file.filename().string()); });
  if (!files.empty())
    fs::remove(std::ranges::min(files, {}, [](const fs::path& file) { return fs::last_write_time(file); }));
}

void write_layout(const fs::path& folder, const SavedLayout& saved) {
  const fs::path file = folder / fs::path(saved.name + ".toml").filename();
  if (!fs::exists(file) && !saved.layout.portfolio.empty()) drop_oldest_unnamed(folder);
  if (!fs::exists(file) && layout_files(folder).size() >= kMostSavedLayouts)
    throw InputError(fmt::format("{} has {} layouts already", folder.string(), kMostSavedLayouts));
  os::make_folder(folder);
  const std::string text = to_toml(saved.layout);
  os::write_file(file, Bytes(text.begin(), text.end()), os::kPrivateFile);
}

}  // namespace

std::string layout_name(const Layout& layout) {
  std::string headers;
  for (const Table& table : layout.tables) {
    for (const Column& column : table.columns) headers += folded(column.header) + ",";
    if (table.has_header()) continue;
    for (const auto& [symbol, names] : layout.known) headers += folded(symbol) + ",";
    for (const auto& [subject, owners] : layout.asks) headers += folded(subject) + ",";
  }
  std::string stem;
  for (const std::string& word : words_of(headers)) {
    if (stem.size() + word.size() < kLongestStem) stem += word + "-";
  }
  return stem + fingerprint(headers);
}

fs::path own_layout_folder() {
  for (const auto& [variable, below] : {std::pair("XDG_CONFIG_HOME", ""), std::pair("HOME", ".config")}) {
    const char* value = secure_getenv(variable);
    if (value != nullptr && *value == '/' && fs::path(value) != "/")
      return fs::path(value) / below / "kestrel/layouts";
  }
  return {};
}

fs::path firm_layout_folder(const fs::path& terminal_file) {
  return fs::absolute(terminal_file).parent_path() / "layouts";
}

SavedLayouts layouts_with_shipped(const fs::path& own, const fs::path& firm, const std::string& portfolio,
                                  const Sheet* sheet) {
  SavedLayouts layouts = layouts_in(own);
  std::ranges::move(layouts_in(firm), std::back_inserter(layouts));
  if (!own.empty() && !portfolio.empty())
    std::ranges::move(layouts_in(own / kPortfoliosFolder, portfolio), std::back_inserter(layouts));
  for (ShippedLayout& shipped : shipped_layouts()) {
    if (sheet == nullptr || shipped.may_concern(*sheet)) layouts.push_back(shipped.parsed());
  }
  return layouts;
}

SavedLayouts layouts_to_save(const Layout& confirmed, const SavedLayouts& saved) {
  SavedLayouts layouts;
  const std::string name = layout_name(shared_part(confirmed));
  const auto earlier = std::ranges::find(saved, name, &SavedLayout::name);
  if (auto shared = shared_after(confirmed, earlier == saved.end() ? Layout() : earlier->layout))
    layouts.push_back({name, std::move(*shared)});
  layouts.push_back({confirmed.portfolio + "-" + layout_name({.tables = confirmed.tables}), confirmed});
  return layouts;
}

os::Descriptor take_turn_in(const fs::path& folder) {
  os::Descriptor lock = os::open_for_reading(folder);
  // Whoever can open it can hold its lock. A folder that this user does not own stays as it is.
  fchmod(lock.get(), S_IRWXU);
  while (flock(lock.get(), LOCK_EX) != 0) {
    if (errno != EINTR) os::throw_errno("cannot lock " + folder.string());
  }
  return lock;
}

void save_layout(const fs::path& folder, const Layout& confirmed) try {
  if (folder.empty()) throw InputError("there is no folder for this user's layouts");
  os::make_folder(folder);
  const os::Descriptor turn = take_turn_in(folder);
  for (const SavedLayout& saved : layouts_to_save(confirmed, layouts_in(folder)))
    write_layout(saved.layout.portfolio.empty() ? folder : folder / kPortfoliosFolder, saved);
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

}  // namespace kestrel::valuation
