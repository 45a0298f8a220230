#include "dataset/import/npz_file.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <zip.h>

#include "common/error.h"
#include "common/files.h"

namespace halograph {

NpzFile::NpzFile(std::filesystem::path path) : path_(std::move(path)), archive_(nullptr, zip_discard) {
  int error_code = 0;
  archive_.reset(zip_open(path_.c_str(), ZIP_RDONLY, &error_code));
  if (!archive_) {
    zip_error_t error;
    zip_error_init_with_code(&error, error_code);
    const std::string cause = zip_error_strerror(&error);
    zip_error_fini(&error);
    throw_error(ErrorCode::kInvalidArgument, "{} cannot be opened as a .npz file, so it may be truncated: {}",
                path_.native(), cause);
  }
}

std::vector<std::string> NpzFile::list_members() const {
  std::vector<std::string> names;
  for (zip_int64_t index = 0; index < zip_get_num_entries(archive_.get(), 0); ++index) {
    if (const char* name = zip_get_name(archive_.get(), index, 0)) {
      names.emplace_back(name);
    }
  }
  return names;
}

bool NpzFile::has_member(const std::string& name) const {
  return zip_name_locate(archive_.get(), name.c_str(), 0) >= 0;
}

std::filesystem::path NpzFile::extract_member(const std::string& name, const std::string& output_name,
                                              const ImportContext& context) const {
  zip_stat_t status;
  if (zip_stat(archive_.get(), name.c_str(), 0, &status) != 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no {}; its members are: {}", path_.native(), name,
                fmt::join(list_members(), ", "));
  }
  const uint64_t available_bytes = std::filesystem::space(context.output_directory).available;
  if (status.size > available_bytes) {
    throw_error(ErrorCode::kResourceExhausted, "{} in {} has {} MiB, but the disk of {} has {} MiB available",
                name, path_.native(), status.size >> 20, context.output_directory.native(),
                available_bytes >> 20);
  }
  const auto throw_member_error = [&](std::string_view cause) {
    throw_error(ErrorCode::kInvalidArgument, "{} in {} cannot be extracted: {}", name, path_.native(), cause);
  };
  const std::unique_ptr<zip_file_t, int (*)(zip_file_t*)> member(zip_fopen(archive_.get(), name.c_str(), 0),
                                                                 zip_fclose);
  if (!member) {
    throw_member_error(zip_strerror(archive_.get()));
  }
  const File output(context.output_directory / output_name, O_WRONLY | O_CREAT | O_EXCL);
  Bytes buffer(size_t{4} << 20, '\0');
  uint64_t offset = 0;
  while (const zip_int64_t byte_count = zip_fread(member.get(), buffer.data(), buffer.size())) {
    if (byte_count < 0) {
      throw_member_error(zip_file_strerror(member.get()));
    }
    if (offset + byte_count > status.size) {
      throw_member_error("it is longer than the archive's directory states");
    }
    output.write_at(offset, ByteView(buffer).substr(0, byte_count));
    offset += byte_count;
    context.report_file_progress(name, static_cast<double>(offset) / static_cast<double>(status.size));
  }
  return output.get_path();
}

}  // namespace halograph
