// A terminal of this process's own, to which other programs may attach.
#pragma once

#include "base/config/terminal_config.h"
#include "terminal/runtime/own_terminal.h"

namespace kestrel::sharing {

/// Another terminal runs on the state folder.
class FolderTaken : public InputError {
 public:
  using InputError::InputError;
};

/// Throws FolderTaken, or another std::runtime_error.
std::shared_ptr<runtime::OwnTerminal> run_terminal(const config::TerminalConfig& config,
                                                   const TerminalOptions& options);

}  // namespace kestrel::sharing
