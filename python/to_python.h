// From the library's values and errors to those of kestrel/values.py. The GIL is held throughout.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "gil.h"
#include "kestrel/tape.h"
#include "kestrel/valuation.h"

namespace kestrel::python {

/// The rows that were last made for a watch, so that objects are made only for those that have changed.
struct KnownRows {
  struct Row {
    py::object key;
    py::object values;  ///< Callers get copies, since they may change them.
  };

  std::vector<FieldInfo> fields;
  RecordTable table;
  std::vector<Row> rows;
};

/// The records of a watch's answer, which are made when they are asked for.
struct UnmadeRecords {
  [[nodiscard]] py::object make(std::size_t row) const;
  /// By key.
  [[nodiscard]] py::object make_all() const;

  std::shared_ptr<const Answer> answer;
  std::shared_ptr<KnownRows> known;
};

/// Makes one watch's answers. A caller of a large watch often uses few of its records.
class WatchAnswers {
 public:
  /// The answer is flat, and must stay as it is for as long as the result shares it.
  py::object to_python(std::shared_ptr<const Answer> answer);

 private:
  std::shared_ptr<KnownRows> known_ = std::make_shared<KnownRows>();
  RecordTable keys_;
  py::object rows_;  ///< Each of those keys' row. Answers share it, so it is replaced and never changed.
};

py::object to_python(const Stamp& stamp);
/// The answer is flat.
py::object to_python(const Answer& answer);
py::object to_python(const std::optional<Answer>& piece);
py::object to_python(const Progress& progress);
py::object to_python(std::optional<WatchUpdate> update, WatchAnswers* whole_answers);
py::object to_python(const std::optional<TapeUpdate>& update);
py::list to_python(const FeedInfo& feed);
py::object to_python(const TerminalStatus& status);
py::object to_python(const std::vector<KeyHandle>& handles);
py::object to_python(const PortfolioValue& value);

py::object class_named(const char* name);
void translate_error(std::exception_ptr error);

/// From a kestrel.Aborted.
Aborted to_aborted(py::handle error);

}  // namespace kestrel::python
