// Holdings that are kept under their portfolio's name, so that a spreadsheet can have them valued by a URL.
#pragma once

#include <filesystem>

#include "kestrel/valuation.h"
#include "terminal/valuation/sheet.h"

namespace kestrel::valuation {

/// Of all that one user has saved. A daemon keeps them for every user of its machine.
inline constexpr std::uintmax_t kMostSavedBytes = std::uintmax_t{64} << 20U;

struct SavedPortfolio {
  std::string holdings;
  ValuationOptions options;  ///< Its name, and those that say how it is read and totalled.
};

/// `folder` is that of the user's layouts. All throw InputError. One whose reading `is_unconfirmed` is
/// refused, since the choices that it was read under are not saved.
void save_portfolio(const std::filesystem::path& folder, const SavedPortfolio& portfolio,
                    bool is_unconfirmed);
/// The one that the options name. Those that are given take the place of the saved ones.
SavedPortfolio load_portfolio(const std::filesystem::path& folder, ValuationOptions options);
/// Call before the choices on this file are saved under that name. They may not hold for the rows of another
/// that is saved under it, so that one is refused from then on.
void outdate_saved_portfolio(const std::filesystem::path& folder, const std::string& name,
                             const Sheet& sheet);

/// A daemon that runs as another user keeps a copy of its own, and sheets fetch that. So the user's folder
/// notes the daemon's address, and no later save may pass it by. Empty if there is none.
std::string daemon_with_copy(const std::filesystem::path& folder, const std::string& name);
/// An empty address says that there is none.
void note_daemon_with_copy(const std::filesystem::path& folder, const std::string& name,
                           const std::string& address);
/// For a save that reaches no daemon. Throws InputError if one has a copy.
void refuse_if_daemon_has_copy(const std::filesystem::path& folder, const std::string& name);
/// The earliest of all times if it is not saved there.
std::filesystem::file_time_type time_of_saving(const std::filesystem::path& folder, const std::string& name);

void forget_portfolio(const std::filesystem::path& folder, const std::string& name);
/// For a file of the saved ones. Throws std::runtime_error unless it can be read, or has been outdated.
void check_saved_portfolio(const std::filesystem::path& file);

}  // namespace kestrel::valuation
