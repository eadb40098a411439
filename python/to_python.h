// From the library's values and errors to those of kestrel/values.py. The GIL is held throughout.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "gil.h"
#include "kestrel/valuation.h"

namespace kestrel::python {

/// The rows of a watch's last answer, so that the next one makes objects only for those that have changed.
struct KnownRows {
  struct Row {
    py::object key;
    py::object values;  ///< Callers get copies, since they may change them.
  };

  std::vector<FieldInfo> fields;
  RecordTable table;
  std::vector<Row> rows;
};

py::object to_python(const Stamp& stamp);
/// The answer is flat.
py::object to_python(const Answer& answer, KnownRows* known = nullptr);
py::object to_python(const std::optional<Answer>& piece);
py::object to_python(const Progress& progress);
py::object to_python(const std::optional<WatchUpdate>& update, KnownRows* known);
py::list to_python(const FeedInfo& feed);
py::object to_python(const TerminalStatus& status);
py::object to_python(const std::vector<KeyHandle>& handles);
py::object to_python(const PortfolioValue& value);

py::object class_named(const char* name);
void translate_error(std::exception_ptr error);

/// From a kestrel.Aborted.
Aborted to_aborted(py::handle error);

}  // namespace kestrel::python
