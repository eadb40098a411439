// The module kestrel._native. kestrel/terminal.py gives it its defaults and its documentation.
#include "gil.h"
#include "to_python.h"

namespace kestrel::python {
namespace {

/// Made and destroyed with the GIL held, and never copied, since it holds a Python function.
Wait make_wait(double timeout, const std::stop_source* cancel, py::object on_progress) {
  Wait wait(std::chrono::duration<double>(timeout),
            cancel == nullptr ? std::stop_token() : cancel->get_token());
  wait.on_progress = [tell = std::move(on_progress)](const Progress& progress) {
    with_gil([&] {
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
      if (!tell.is_none()) tell(to_python(progress));
    });
  };
  return wait;
}

/// Python may keep it for longer than the transaction lasts.
struct TransactionHandle {
  Transaction* transaction = nullptr;

  [[nodiscard]] py::object read(const Request& request) const {
    if (transaction == nullptr) throw Refused("a transaction can be read only inside its function");
    const Answer* answer = nullptr;
    try {
      answer = without_gil([&] { return &transaction->read(request); });
    } catch (const std::exception&) {
      throw;
    } catch (...) {  // A miss.
      PyErr_SetNone(class_named("Miss").ptr());
      throw py::error_already_set();
    }
    return to_python(*answer);
  }
};

py::tuple transact(Terminal& terminal, const py::function& function, const Wait& wait) {
  py::object result;
  const auto run = [&](Transaction& transaction) {
    with_gil([&] {
      const py::object handle = py::cast(TransactionHandle{&transaction});
      const std::shared_ptr<void> expiry(&handle.cast<TransactionHandle&>(),
                                         [](TransactionHandle* used) { used->transaction = nullptr; });
      result = function(handle);
    });
  };
  const Stamp stamp = without_gil([&] { return terminal.transact(run, wait); });
  return py::make_tuple(result, to_python(stamp));
}

py::object with_snapshot(Terminal& terminal, const py::function& function, const Wait& wait) {
  py::object result;
  const auto run = [&](const Snapshot& snapshot) {
    with_gil([&] {
      try {
        result = function(Snapshot(snapshot));
      } catch (py::error_already_set& error) {
        if (error.matches(class_named("Aborted"))) throw to_aborted(error.value());
        throw;
      }
    });
  };
  without_gil([&] { terminal.with_snapshot(run, wait); });
  return result;
}

std::unique_ptr<Terminal> open_terminal(const std::string& file,
                                        const std::optional<std::string>& state_folder,
                                        std::optional<std::size_t> cache_bytes, bool trusts_clock) {
  return without_gil([&] {
    return std::make_unique<Terminal>(
        file, TerminalOptions{
                  .state_folder = state_folder, .cache_bytes = cache_bytes, .trusts_clock = trusts_clock});
  });
}

Snapshot pin(Terminal& terminal, std::optional<std::int64_t> time) {
  return time ? terminal.pin(Timestamp(std::chrono::nanoseconds(*time))) : terminal.pin();
}

/// A method that runs without the GIL, and whose result is then converted.
template <class Owner, class... Arguments>
auto blocking(auto method) {
  return [method](Owner& owner, const Arguments&... arguments) {
    return to_python(without_gil([&] { return (owner.*method)(arguments...); }));
  };
}

void define(py::module_& module) {
  using Names = std::vector<std::string>;
  py::register_local_exception_translator(translate_error);
  py::class_<std::stop_source>(module, "Canceller", py::module_local(),
                               "Cancels the calls that were given it, from any thread.")
      .def(py::init())
      .def("cancel", [](std::stop_source& source) { source.request_stop(); });
  py::class_<Wait>(module, "Wait").def(py::init(&make_wait));
  py::class_<Request>(module, "Request")
      .def(py::init<Names, std::optional<Names>, std::optional<std::string>, std::size_t, std::string,
                    std::string, std::string>());
  py::class_<TransactionHandle>(module, "Transaction").def("read", &TransactionHandle::read);
  py::class_<Scan>(module, "Scan").def("next", blocking<Scan, Wait>(&Scan::next));
  py::class_<Snapshot>(module, "Snapshot")
      .def("read", blocking<Snapshot, Request, Wait>(&Snapshot::read))
      .def("scan_all", &Snapshot::scan_all);
  py::class_<Watch>(module, "Watch")
      .def("read", blocking<Watch, Wait>(&Watch::read))
      .def("next", blocking<Watch, Wait>(&Watch::next));
  py::class_<Terminal>(module, "Terminal")
      .def(py::init(&open_terminal))
      .def("read", blocking<Terminal, Request, Wait>(&Terminal::read))
      .def("scan_all", &Terminal::scan_all)
      .def("transact", &transact)
      .def("watch",
           [](Terminal& terminal, const Request& request, bool changes) {
             return without_gil(
                 [&] { return terminal.watch(request, changes ? Delivery::kChanges : Delivery::kWhole); });
           })
      .def("pin", &pin)
      .def("with_snapshot", &with_snapshot)
      .def("fields", blocking<Terminal, Wait>(&Terminal::feed))
      .def("status", blocking<Terminal>(&Terminal::status))
      .def("close", [](Terminal& terminal) { without_gil([&] { terminal.close(); }); });
}

}  // namespace
}  // namespace kestrel::python

PYBIND11_MODULE(_native, module) { kestrel::python::define(module); }
