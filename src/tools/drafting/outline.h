// Guesses where a file's table lies, and declares the lines around it.
#pragma once

#include "tools/drafting/notes.h"
#include "tools/importer/input_file.h"
#include "tools/importer/source.h"

namespace kestrel::drafting {

struct Outline {
  importer::Source source;         ///< Its layout alone: no key, and no column fills a field.
  std::vector<std::string> names;  ///< For each column, what a field for it is called.
  Notes notes;

  /// The header as it is written, or else the names.
  [[nodiscard]] std::vector<std::string> own_names() const;
};

/// `known_names` may be in the header, and start with the key's. Of `kept`, which may be null, it takes each
/// line's pattern that still fits. Throws InputError.
Outline outline_of(const importer::InputFile& file, const importer::ImportOptions& options,
                   const std::vector<std::string>& known_names, const importer::Source* kept = nullptr);

/// Whether a column of this name is likely to hold the key.
bool is_named_like_symbol(std::string_view name);

}  // namespace kestrel::drafting
