// How far a choice reaches. A confirmation saves the whole layout for its portfolio alone. Every other gets
// only what the columns and titles mean, and is asked wherever one has chosen more than that.
#pragma once

#include "terminal/valuation/reader.h"

namespace kestrel::valuation {

/// From its owner's name for it. Without one, a portfolio is just the file with these rows. It is safe in a
/// file's name.
std::string portfolio_id(std::string_view name, const Sheet& sheet);
bool is_named(std::string_view id);

/// How a layout's asks list a value.
std::string value_subject(const Column& column, const std::string& value);
/// Whether they have a choice or an alias for this symbol.
bool is_asked_symbol(const Layout& layout, const std::string& symbol);

/// Lists in the layout's `asks` the choices that hold for the reading's portfolio alone. What `base` had, and
/// did not list so, was declared for every file.
void mark_own_choices(Layout& layout, const Layout& base, const Sheet& sheet, const Reading& reading,
                      const Market& market);
bool has_own_choices(const Layout& layout, const std::string& portfolio);
/// Lists all those of a layout that does not say who made them, so that they hold for nobody.
void disown_choices(Layout& layout);

/// Forgets the choice on each value that is now on another row than those for which it was made, so
/// that the portfolio is asked again.
void drop_outgrown_values(Layout& layout, const Sheet& sheet, const std::string& portfolio);
/// The same for each value whose sign was chosen only on rows that other choices skipped or negated, and that
/// now decides a row's. Gives whether there was any.
bool drop_values_on_trial(Layout& layout, const Sheet& sheet, const Reading& reading);

/// The table and the number of each column whose role was chosen while it could change no row, and now does.
std::vector<std::pair<std::size_t, std::size_t>> columns_on_trial(const Layout& layout, const Sheet& sheet,
                                                                  const Reading& reading);

/// Tells of each short that was chosen on a row and has left the file, and of each column or title whose
/// choice now meets the first row that shows what it does.
void tell_of_outgrown_choices(const Layout& layout, const Sheet& sheet, Reading& reading);

/// What holds for every portfolio.
Layout shared_part(Layout layout);
/// The same for a portfolio's layout that was just confirmed, with what others had added to `earlier`.
/// Nothing if it has no header and no symbol by which to know its files.
std::optional<Layout> shared_after(const Layout& own, const Layout& earlier);

/// The columns and values to which the two give other meanings. Empty if there are none.
std::string differences(const Layout& own, const Layout& shared);

}  // namespace kestrel::valuation
