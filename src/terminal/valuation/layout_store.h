// Where layouts are kept.
#pragma once

#include <filesystem>

#include "base/os/descriptor.h"
#include "terminal/valuation/layout.h"

namespace kestrel::valuation {

struct SavedLayout {
  std::string name;
  Layout layout;
  bool is_shipped = false;  ///< It gives way to any other that knows the file's header.
  bool is_given = false;    ///< Its user supplied it for this file, so all that it says holds.
};
using SavedLayouts = std::vector<SavedLayout>;

/// $XDG_CONFIG_HOME/kestrel/layouts, or the same under ~/.config. Empty if this user has no home.
std::filesystem::path own_layout_folder();
/// The firm's, which Kestrel never writes.
std::filesystem::path firm_layout_folder(const std::filesystem::path& terminal_file);

/// The *.toml files of the user's folder and the firm's, the user's layouts of this portfolio, and those that
/// come with the program and may concern the sheet, if one is given. A folder may be missing. Throws an
/// InputError that names a broken file.
SavedLayouts layouts_with_shipped(const std::filesystem::path& own, const std::filesystem::path& firm = {},
                                  const std::string& portfolio = "", const Sheet* sheet = nullptr);

/// From its headers. Files with none are told apart by their symbols.
std::string layout_name(const Layout& layout);
/// What the confirmation of a portfolio's layout saves: itself, and what it shares with those in `saved`.
/// Each replaces the layout of its name.
SavedLayouts layouts_to_save(const Layout& confirmed, const SavedLayouts& saved);
/// Writes those. Throws InputError.
void save_layout(const std::filesystem::path& folder, const Layout& confirmed);

/// Waits until no other thread or program changes the folder, and keeps them out while the result lives.
/// Throws std::system_error.
[[nodiscard]] os::Descriptor take_turn_in(const std::filesystem::path& folder);

}  // namespace kestrel::valuation
