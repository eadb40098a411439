// A workload's schema.json, and the spelling of its values, read without the product's help.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "lab/workload/digest.h"

namespace kestrel::lab::workload {

class Layout {
 public:
  /// Throws InputError.
  explicit Layout(const std::filesystem::path& workload);

  [[nodiscard]] std::size_t field_count() const { return fields_.size(); }
  [[nodiscard]] std::size_t key_field() const { return key_field_; }
  [[nodiscard]] const std::string& name_of(std::size_t field) const { return fields_[field].name; }
  /// Throws InputError for an unknown name.
  [[nodiscard]] std::size_t index_of(std::string_view name) const;
  /// The key counts as part of it. A schema that names no groups has no first group.
  [[nodiscard]] bool in_first_group(std::size_t field) const { return fields_[field].in_first_group; }

  /// Of a value as the workload spells it. Throws InputError if the field's type cannot hold it.
  [[nodiscard]] Digest digest(std::size_t field, std::string_view spelling) const;
  /// Of a number: its value times 10^scale_of(field). Throws InputError likewise.
  [[nodiscard]] std::int64_t digits(std::size_t field, std::string_view spelling) const;
  [[nodiscard]] unsigned scale_of(std::size_t field) const { return fields_[field].scale; }

 private:
  enum class Kind : std::uint8_t { kNumber, kText, kBytes };
  struct Field {
    std::string name;
    Kind kind = Kind::kText;
    unsigned scale = 0;
    bool in_first_group = false;
  };

  std::vector<Field> fields_;
  std::map<std::string, std::size_t, std::less<>> index_;
  std::size_t key_field_ = 0;
};

}  // namespace kestrel::lab::workload
