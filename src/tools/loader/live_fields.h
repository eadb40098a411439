// The fields that a file sets only when it lists a key, so that it undoes no live value.
#pragma once

#include "base/record/write_scope.h"
#include "tools/loader/planning.h"

namespace kestrel::loader {

/// It rests on what the sources, the publishers' terms and the schema declare, and on what the log has shown.
class LiveFields {
 public:
  /// The file and the view must outlive it.
  LiveFields(const SourcedFile& file, const FeedView& feed, const Checks& overruled);

  /// Why the file leaves this value of a key that it does not newly list, or null if it sets it. `differs`
  /// says whether the file has another. Throws LoadRefused if it does, and nothing shows whether the value is
  /// live.
  [[nodiscard]] const std::string* why_left(std::string_view key, FieldIndex field, bool differs) const;
  /// For those of these fields that may become live before the load commits.
  [[nodiscard]] std::set<Keep> keeps(const std::vector<FieldIndex>& fields) const;

 private:
  struct Holder {
    WriteScope keys;
    std::string why;
    bool is_sure = true;
    std::optional<FieldIndex> written;  ///< It holds only keys in which this was written outside loads.
  };

  void add_declared(FieldIndex field, const std::vector<std::string>& prefixes, const std::string& why);
  void add_stream(const loads::Stream& stream, FieldIndex field, bool is_valued);
  void add_updaters(FieldIndex field);
  /// A time that dates another field stays whenever that does.
  void add_dated(FieldIndex time, const std::vector<bool>& is_price);

  const Schema& schema_;
  const FeedView& feed_;
  std::vector<std::vector<Holder>> holders_;  ///< By field.
  std::vector<std::vector<Keep>> keeps_;      ///< Likewise.
};

}  // namespace kestrel::loader
