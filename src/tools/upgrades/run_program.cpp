#include "tools/upgrades/run_program.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "base/os/file.h"

namespace kestrel::upgrades {

std::string output_of(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t place = 0; place < words.size(); ++place) arguments[place] = words[place].data();
  // A pipe would not end while a daemon that the program has started holds it.
  const os::Descriptor output(memfd_create("output", MFD_CLOEXEC), "cannot make a file in memory");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  pid_t child = 0;
  const int error = posix_spawnp(&child, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw InputError(fmt::format("cannot run {}: {}", words[0], std::generic_category().message(error)));
  int status = 0;
  while (waitpid(child, &status, 0) < 0) {
    if (errno != EINTR) os::throw_errno("cannot wait for " + words[0]);
  }
  if (status != 0) throw InputError(fmt::format("`{}` has failed", fmt::join(words, " ")));
  std::string text(static_cast<std::size_t>(lseek(output.get(), 0, SEEK_END)), '\0');
  if (pread(output.get(), text.data(), text.size(), 0) != std::ssize(text))
    os::throw_errno("cannot read what " + words[0] + " wrote");
  return text;
}

}  // namespace kestrel::upgrades
