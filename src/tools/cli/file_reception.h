// The daemon's receiver of files while it runs, and its lines in the log.
#pragma once

#include <set>

#include "kestrel/terminal.h"
#include "terminal/http/file_routes.h"

namespace kestrel::cli {

/// It must live within the life of the terminal that holds the state folder.
class FileReception {
 public:
  FileReception(inbox::FileReceiver& receiver, const std::filesystem::path& own_layouts)
      : receiver_(receiver), routes_(receiver, own_layouts) {
    receiver_.start();
  }
  FileReception(const FileReception&) = delete;
  FileReception& operator=(const FileReception&) = delete;
  ~FileReception() { receiver_.stop(); }

  http::FileRoutes* routes() { return &routes_; }
  /// Tells the receiver what that terminal knows of the present air.
  void follow(Terminal& terminal);
  void log_changes();

 private:
  inbox::FileReceiver& receiver_;
  http::FileRoutes routes_;
  std::set<std::string> logged_;
  std::string problem_ = inbox::FileReceiver::Status().problem;
};

}  // namespace kestrel::cli
