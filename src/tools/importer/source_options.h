// What the options of a command add to a source.
#pragma once

#include "tools/importer/source.h"

namespace kestrel::importer {

/// As Source::column, but a name from --columns stands for the column in its place.
std::size_t column_called(const Source& source, const ImportOptions& options, std::string_view name);

/// Takes the options that say how cells are spelled, and leaves ignored columns without a field.
/// Throws InputError if one names a column that the source lacks.
void add_options(Source& source, const ImportOptions& options);

/// Adds what the schema remembers about the meaning of cells, for the columns that the source has. Call it
/// first.
void add_remembered_meanings(Source& source, const ImportOptions& remembered);

/// Gives a correction's cells the meanings that the `declared` sources give to those of the same fields.
/// Throws InputError if they leave a column with two meanings.
void add_declared_meanings(Source& correction, const std::vector<Source>& declared, const Schema& schema,
                           const ImportOptions& options);

/// The source as it holds for one file. Throws InputError if an option describes another layout or key.
Source source_with_options(Source source, const ImportOptions& options);

}  // namespace kestrel::importer
