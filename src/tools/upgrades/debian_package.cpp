#include "tools/upgrades/debian_package.h"

#include "base/record/basics.h"
#include "tools/upgrades/run_program.h"

namespace kestrel::upgrades {

files::Release release_in(const std::filesystem::path& package, std::uint8_t air_format) {
  const auto field = [&](const std::string& name) {
    return output_of({"dpkg-deb", "--show", "--showformat=${" + name + "}", absolute(package)});
  };
  files::Release release{files::ReleaseNumber::parse(field("Version")), field("Architecture"), air_format};
  program_in(package);
  return release;
}

std::string program_in(const std::filesystem::path& package) {
  const std::string script = R"(dpkg-deb --fsys-tarfile "$0" | tar --extract --to-stdout ./usr/bin/kestrel)";
  std::string program = output_of({"bash", "-o", "pipefail", "-c", script, absolute(package)});
  if (program.empty()) throw InputError("the package has no program at /usr/bin/kestrel");
  return program;
}

}  // namespace kestrel::upgrades
