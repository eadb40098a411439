// Giving up and taking the GIL, and running Python code.
//
// Once Python is exiting, it ends a daemon thread that asks for the GIL by unwinding its stack. Any Python
// code may ask for it. The destructors on that stack would then free objects without the GIL, or abort the
// program. So everything that can run Python code goes through here, where such a thread sleeps before any
// has run.
#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <array>
#include <memory>

namespace kestrel::python {

namespace py = pybind11;

/// `step` calls Python's C API, and has no local with a destructor.
template <class Step>
auto sleeping_if_ended(const Step& step) {
  try {
    return step();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

/// Null while this thread holds the GIL.
inline thread_local PyThreadState* released_state = nullptr;

inline void release_gil() { released_state = PyEval_SaveThread(); }
inline void retake_gil() {
  sleeping_if_ended([] { PyEval_RestoreThread(std::exchange(released_state, nullptr)); });
}

template <void (*Enter)(), void (*Leave)()>
struct GilScope {
  GilScope() { Enter(); }
  GilScope(const GilScope&) = delete;
  GilScope& operator=(const GilScope&) = delete;
  ~GilScope() { Leave(); }
};

template <class Call>
auto without_gil(const Call& call) {
  const GilScope<release_gil, retake_gil> released;
  return call();
}

/// For a thread that Python has called, whether or not it is inside without_gil.
template <class Call>
auto with_gil(const Call& call) {
  if (released_state == nullptr) return call();
  const GilScope<retake_gil, release_gil> retaken;
  return call();
}

/// A reference to one of the caller's objects, whose end may run Python code. It needs no GIL to be dropped.
using Held = std::shared_ptr<PyObject>;

inline Held hold(py::object object) {
  return {object.release().ptr(),
          [](PyObject* held) { with_gil([held] { sleeping_if_ended([held] { Py_XDECREF(held); }); }); }};
}

/// Carries a Python exception through the library.
class PythonError : public std::exception {
 public:
  /// Takes the exception that has been raised.
  PythonError() {
    PyObject* type = nullptr;
    PyObject* value = nullptr;
    PyObject* trace = nullptr;
    sleeping_if_ended([&] {
      PyErr_Fetch(&type, &value, &trace);
      PyErr_NormalizeException(&type, &value, &trace);
    });
    for (std::size_t at = 0; PyObject * part : {type, value, trace})
      parts_.at(at++) = hold(py::reinterpret_steal<py::object>(part));
  }

  [[nodiscard]] py::handle value() const { return parts_[1].get(); }
  void raise_again() const {
    for (const Held& part : parts_) Py_XINCREF(part.get());
    PyErr_Restore(parts_[0].get(), parts_[1].get(), parts_[2].get());
  }

 private:
  std::array<Held, 3> parts_;
};

/// Calls a function of the C API that gives a new reference. Even a new container may run Python code,
/// through the garbage collector.
template <class... Arguments>
py::object made_by(auto function, Arguments... arguments) {
  PyObject* made = sleeping_if_ended([&] { return function(arguments...); });
  if (made == nullptr) throw PythonError();
  return py::reinterpret_steal<py::object>(made);
}

template <class... Arguments>
py::object call(py::handle function, Arguments&&... arguments) {
  [[maybe_unused]] const auto object_of = []<class Argument>(Argument&& argument) -> py::object {
    if constexpr (std::derived_from<std::decay_t<Argument>, py::object>) {
      return argument;
    } else {
      return py::cast(std::forward<Argument>(argument));
    }
  };
  return made_by(PyObject_CallFunctionObjArgs, function.ptr(),
                 object_of(std::forward<Arguments>(arguments)).ptr()..., static_cast<PyObject*>(nullptr));
}

inline void run_signal_handlers() {
  if (sleeping_if_ended(PyErr_CheckSignals) != 0) throw PythonError();
}

}  // namespace kestrel::python
