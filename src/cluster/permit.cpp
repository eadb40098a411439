#include "cluster/permit.h"

#include "os/checked_file.h"

namespace kestrel {

namespace {
constexpr FileFormat kPermitFormat{"log permit", 1};
}

void permit_new_log(const std::filesystem::path& log_folder, Lineage lineage, Version version) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(lineage);
  out.varint(version);
  make_folder(log_folder);
  write_checked_file(log_folder / "permit", kPermitFormat, bytes);
}

}  // namespace kestrel
