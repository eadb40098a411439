// Where layouts are kept.
#pragma once

#include <filesystem>

#include "terminal/valuation/layout.h"

namespace kestrel::valuation {

struct SavedLayout {
  std::string name;
  Layout layout;
  bool is_shipped = false;  ///< It gives way to any other that knows the file's header.
};
using SavedLayouts = std::vector<SavedLayout>;

/// $XDG_CONFIG_HOME/kestrel/layouts, or the same under ~/.config. Empty if this user has no home.
std::filesystem::path own_layout_folder();
/// The firm's, which Kestrel never writes.
std::filesystem::path firm_layout_folder(const std::filesystem::path& terminal_file);

/// The folder's *.toml files, in order. It may be missing. Throws an InputError that names a broken one.
SavedLayouts layouts_in(const std::filesystem::path& folder);
/// Those, for each folder, and the ones that come with the program.
SavedLayouts layouts_with_shipped(std::initializer_list<std::filesystem::path> folders);

/// From its headers. Files with none are told apart by their symbols.
std::string layout_name(const Layout& layout);
/// Replaces the folder's layout of the same name. Throws InputError.
void save_layout(const std::filesystem::path& folder, const Layout& layout);

}  // namespace kestrel::valuation
