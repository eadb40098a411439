#include "terminal/valuation/saved_portfolio.h"

#include <fmt/format.h>

#include "base/os/file.h"
#include "base/record/commit.h"
#include "base/record/text.h"
#include "terminal/valuation/layout_store.h"
#include "terminal/valuation/own_choices.h"

namespace kestrel::valuation {
namespace {

constexpr std::uint64_t kSavedFormat = 1;
/// So that their number has a bound too.
constexpr std::uintmax_t kLeastSavedBytes = kMostSavedBytes / 1000;
constexpr std::array kSavedTexts{&ValuationOptions::currency, &ValuationOptions::aliases,
                                 &ValuationOptions::layout, &ValuationOptions::encoding,
                                 &ValuationOptions::as_of};
constexpr std::array kSavedLists{&ValuationOptions::prices, &ValuationOptions::within};

std::filesystem::path saved_file(const std::filesystem::path& folder, const std::string& name) {
  const std::string id = portfolio_id(name, {});
  if (!is_named(id)) throw InputError("a saved portfolio needs a name: give --portfolio");
  if (folder.empty()) throw InputError("there is no folder for this user's portfolios");
  return folder / "saved" / id;
}

/// Where one is kept that may no longer be valued.
std::filesystem::path outdated(std::filesystem::path file) { return file += ".outdated"; }

std::filesystem::path daemon_note(const std::filesystem::path& folder, const std::string& name) {
  return folder / "saved-on-daemons" / saved_file(folder, name).filename();
}

InputError none_saved(const std::string& name) {
  return InputError("no portfolio is saved as " + in_quotes(name));
}

SavedPortfolio read_saved(const std::filesystem::path& file, ValuationOptions options) {
  const Bytes bytes = os::read_file(file);
  record::Reader in(bytes);
  if (in.varint() != kSavedFormat) throw FormatError("it is of another release");
  SavedPortfolio portfolio{std::string(in.text()), std::move(options)};
  const auto unless_given = [](auto& given, auto saved) {
    if (given.empty()) given = std::move(saved);
  };
  for (const auto text : kSavedTexts) unless_given(portfolio.options.*text, in.text());
  for (const auto list : kSavedLists) unless_given(portfolio.options.*list, read_names(in));
  return portfolio;
}

}  // namespace

void save_portfolio(const std::filesystem::path& folder, const SavedPortfolio& portfolio,
                    bool is_unconfirmed) try {
  const std::filesystem::path file = saved_file(folder, portfolio.options.portfolio);
  if (is_unconfirmed) throw InputError("the portfolio is not saved: confirm how its file is read first");
  Bytes bytes;
  Writer out(bytes);
  out.varint(kSavedFormat);
  out.text(portfolio.holdings);
  for (const auto text : kSavedTexts) out.text(portfolio.options.*text);
  for (const auto list : kSavedLists) write_names(out, portfolio.options.*list);
  os::make_folder(file.parent_path());
  const os::Descriptor turn = take_turn_in(file.parent_path());
  std::uintmax_t all = bytes.size();
  for (const auto& other : std::filesystem::directory_iterator(file.parent_path()))
    all += other.path() == file || other.path() == outdated(file)
               ? 0
               : std::max(other.file_size(), kLeastSavedBytes);
  if (all > kMostSavedBytes)
    throw InputError(fmt::format("the portfolios in {} would pass {} MiB or 1,000 files: delete some",
                                 file.parent_path().string(), kMostSavedBytes >> 20U));
  os::write_file(file, bytes, os::kPrivateFile);
  remove(outdated(file));
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

SavedPortfolio load_portfolio(const std::filesystem::path& folder, ValuationOptions options) try {
  const std::filesystem::path file = saved_file(folder, options.portfolio);
  if (!exists(file) && exists(outdated(file))) {
    throw InputError(
        fmt::format("another file has been confirmed as {} since it was saved: save the current one",
                    in_quotes(options.portfolio)));
  }
  if (!exists(file)) throw none_saved(options.portfolio);
  return read_saved(file, std::move(options));
} catch (const std::system_error& error) {
  throw InputError(error.what());
} catch (const FormatError& error) {
  throw InputError(fmt::format("the saved portfolio cannot be read, so save it again: {}", error.what()));
}

void outdate_saved_portfolio(const std::filesystem::path& folder, const std::string& name,
                             const Sheet& sheet) try {
  if (folder.empty() || !is_named(portfolio_id(name, {})) || !exists(saved_file(folder, name))) return;
  const os::Descriptor turn = take_turn_in(saved_file(folder, name).parent_path());
  try {
    auto [holdings, options] = load_portfolio(folder, {.portfolio = name});
    const Sheet saved = read_holdings(csv::whole_text(std::move(holdings)), options.encoding);
    if (std::ranges::equal(saved.rows, sheet.rows, {}, &Row::cells, &Row::cells)) return;
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): it cannot be shown to be the same file
  }
  rename(saved_file(folder, name), outdated(saved_file(folder, name)));
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

std::string daemon_with_copy(const std::filesystem::path& folder, const std::string& name) try {
  if (folder.empty() || !exists(daemon_note(folder, name))) return {};
  return std::string(as_text(os::read_file(daemon_note(folder, name))));
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

void note_daemon_with_copy(const std::filesystem::path& folder, const std::string& name,
                           const std::string& address) try {
  const std::filesystem::path note = daemon_note(folder, name);
  if (address.empty()) {
    remove(note);
  } else if (address != daemon_with_copy(folder, name)) {
    os::make_folder(note.parent_path());
    const os::Descriptor turn = take_turn_in(note.parent_path());
    os::write_file(note, as_bytes(address), os::kPrivateFile);
  }
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

void refuse_if_daemon_has_copy(const std::filesystem::path& folder, const std::string& name) {
  const std::string address = daemon_with_copy(folder, name);
  if (address.empty()) return;
  throw InputError(
      fmt::format("the portfolio is not saved, since sheets fetch {} from the daemon at {}, which this save "
                  "would not reach. "
                  "Use `kestrel value --save` while that daemon runs, or delete {} if it is gone for good",
                  in_quotes(name), address, daemon_note(folder, name).string()));
}

std::filesystem::file_time_type time_of_saving(const std::filesystem::path& folder, const std::string& name) {
  std::error_code unseen;
  return folder.empty() ? std::filesystem::file_time_type::min()
                        : last_write_time(saved_file(folder, name), unseen);
}

void forget_portfolio(const std::filesystem::path& folder, const std::string& name) try {
  const std::filesystem::path file = saved_file(folder, name);
  if (!exists(file.parent_path())) throw none_saved(name);
  const os::Descriptor turn = take_turn_in(file.parent_path());
  const bool was_outdated = remove(outdated(file));
  if (!remove(file) && !was_outdated) throw none_saved(name);
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

void check_saved_portfolio(const std::filesystem::path& file) {
  if (exists(file) || !exists(outdated(file))) read_saved(file, {});
}

}  // namespace kestrel::valuation
