#include "terminal/valuation/layout_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/os/file.h"
#include "base/record/basics.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostSavedLayouts = 1000;
constexpr std::size_t kLongestStem = 40;

std::vector<fs::path> layout_files(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (entry.path().extension() == ".toml") files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

const SavedLayouts& shipped_layouts() {
  static const SavedLayouts kShipped = [] {
    const std::vector<std::pair<const char*, const char*>> files = {
#include "shipped_layouts.inc"
    };
    SavedLayouts layouts;
    for (const auto& [name, text] : files)
      layouts.push_back({fs::path(name).stem(), parse_layout(text), true});
    return layouts;
  }();
  return kShipped;
}

}  // namespace

std::string layout_name(const Layout& layout) {
  std::string headers;
  for (const Table& table : layout.tables) {
    for (const Column& column : table.columns) headers += folded(column.header) + ",";
    if (table.has_header()) continue;
    for (const auto& [symbol, names] : layout.known) headers += folded(symbol) + ",";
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

SavedLayouts layouts_in(const fs::path& folder) {
  SavedLayouts layouts;
  for (const fs::path& file : layout_files(folder)) {
    try {
      const Bytes text = os::read_file(file);
      layouts.push_back({file.stem(), parse_layout(std::string(text.begin(), text.end()))});
    } catch (const std::runtime_error& error) {
      throw InputError(fmt::format("the layout {}: {}", file.string(), error.what()));
    }
  }
  return layouts;
}

SavedLayouts layouts_with_shipped(std::initializer_list<fs::path> folders) {
  SavedLayouts layouts;
  for (const fs::path& folder : folders) std::ranges::move(layouts_in(folder), std::back_inserter(layouts));
  layouts.insert(layouts.end(), shipped_layouts().begin(), shipped_layouts().end());
  return layouts;
}

void save_layout(const fs::path& folder, const Layout& layout) try {
  if (folder.empty()) throw InputError("there is no folder for this user's layouts");
  static std::mutex one_writer;
  const std::scoped_lock lock(one_writer);
  const fs::path file = folder / (layout_name(layout) + ".toml");
  if (!fs::exists(file) && layout_files(folder).size() >= kMostSavedLayouts)
    throw InputError(fmt::format("{} has {} layouts already", folder.string(), kMostSavedLayouts));
  os::make_folder(folder);
  const std::string text = to_toml(layout);
  os::write_file(file, Bytes(text.begin(), text.end()), os::kPrivateFile);
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

}  // namespace kestrel::valuation
