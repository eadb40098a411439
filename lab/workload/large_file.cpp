#include "lab/workload/large_file.h"

#include <fcntl.h>

#include "base/record/basics.h"
#include "lab/parallel.h"

namespace kestrel::lab::workload {

LargeFile::LargeFile(std::filesystem::path path) : path_(std::move(path)) {
  const int number = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (number < 0) throw InputError("cannot open " + path_.string());
  file_ = os::Descriptor(number, "");
  size_ = file_size(path_);
}

void LargeFile::read(std::uint64_t begin, std::uint64_t end, std::string& text) const {
  text.resize(end - begin);
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t count =
        pread(file_.get(), &text[done], text.size() - done, static_cast<off_t>(begin + done));
    if (count <= 0) throw InputError("cannot read " + path_.string());
    done += count;
  }
}

void LargeFile::for_each_slice(
    const std::function<void(std::size_t, std::uint64_t, std::string_view)>& reader) const {
  for_each_number(slices(), [&](std::size_t slice) {
    thread_local std::string text;
    read(slice * kSliceBytes, std::min((slice + 1) * kSliceBytes, size_), text);
    reader(slice, slice * kSliceBytes, text);
  });
}

}  // namespace kestrel::lab::workload
