#include "tools/upgrades/failure_marks.h"

#include "base/os/file.h"
#include "base/record/text.h"
#include "terminal/inbox/stored_files.h"

namespace kestrel::upgrades {

FailureMarks::FailureMarks(const std::filesystem::path& folder, const files::Trust& trust)
    : marks_(folder / "failed") {
  const std::filesystem::path offers = folder / "offers";
  for (const inbox::StoredManifest& noted : inbox::stored_manifests(offers, trust)) {
    if (exists(inbox::manifest_path(offers, noted.id).replace_extension(".failed"))) add(noted.manifest);
  }
  remove_all(offers);
}

std::filesystem::path FailureMarks::mark_of(const files::Manifest& release) const {
  return marks_ / to_hex(as_text(release.digest));
}

void FailureMarks::add(const files::Manifest& release) const {
  os::make_folder(marks_);
  os::write_file(mark_of(release), {});
}

bool FailureMarks::suspect(const files::Manifest& release) const {
  const std::filesystem::path first = mark_of(release) += ".suspected";
  const bool is_second = exists(first);
  os::make_folder(marks_);
  os::write_file(is_second ? mark_of(release) : first, {});
  return is_second;
}

bool FailureMarks::has(const files::Manifest& release) const { return exists(mark_of(release)); }

}  // namespace kestrel::upgrades
