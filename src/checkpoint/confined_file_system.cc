#include "checkpoint/confined_file_system.h"

#include <fcntl.h>

#include <boost/algorithm/string/replace.hpp>

#include "common/dataset_roots.h"
#include "common/error.h"

namespace halograph {
namespace {

using Path = std::filesystem::path;

// Gives errors the user's path in place of a descriptor's.
struct PathAlias {
  std::string descriptor_path;
  std::string path;

  auto run_operation(const auto& operation) const {
    try {
      return operation();
    } catch (const Error& error) {
      throw Error(error.get_code(),
                  boost::replace_first_copy(std::string(error.what()), descriptor_path, path));
    }
  }
};

PathAlias make_path_alias(const File& file) { return {get_descriptor_path(file), file.get_path()}; }

class AliasedFile final : public WritableFile {
 public:
  AliasedFile(PathAlias alias, const Path& name)
      : alias_(std::move(alias)), file_(alias_.run_operation([&] {
          return get_system_file_system().create_file(alias_.descriptor_path / name);
        })) {}

  void bypass_page_cache() override { file_->bypass_page_cache(); }

  void append_bytes(ByteView bytes) override {
    alias_.run_operation([&] { file_->append_bytes(bytes); });
  }

  void sync_to_disk() override {
    alias_.run_operation([&] { file_->sync_to_disk(); });
  }

 private:
  PathAlias alias_;
  std::unique_ptr<WritableFile> file_;
};

// The result of `operation`, or an empty one if its path does not exist.
auto ignore_missing_path(const auto& operation) -> decltype(operation()) {
  try {
    return operation();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    return {};
  }
}

// Each operation opens a path, checks where the descriptor leads, and then uses only the descriptor.
class ConfinedFileSystem final : public FileSystem {
  File open_parent(const Path& path) const {
    File parent(path.parent_path(), O_PATH | O_DIRECTORY);
    require_path_below_roots(path, read_real_path(parent) / path.filename(), roots_);
    return parent;
  }

  // For an `operation` that does not follow a link in the last component.
  auto access_entry(const Path& path, const auto& operation) const {
    const File parent = open_parent(path);
    return make_path_alias(parent).run_operation(
        [&] { return operation(get_descriptor_path(parent) / path.filename()); });
  }

  auto access_contents(const Path& path, const auto& operation) const {
    const File file(path, O_PATH);
    require_path_below_roots(path, read_real_path(file), roots_);
    return make_path_alias(file).run_operation([&] { return operation(get_descriptor_path(file)); });
  }

 public:
  explicit ConfinedFileSystem(std::vector<std::string> roots) : roots_(std::move(roots)) {}

  std::unique_ptr<WritableFile> create_file(const Path& path) override {
    return std::make_unique<AliasedFile>(make_path_alias(open_parent(path)), path.filename());
  }

  Bytes read_range(const Path& path, uint64_t offset, uint64_t byte_count) override {
    return access_contents(path,
                           [&](const Path& file) { return base_.read_range(file, offset, byte_count); });
  }

  void evict_range(const Path& path, uint64_t offset, uint64_t byte_count) override {
    access_contents(path, [&](const Path& file) { base_.evict_range(file, offset, byte_count); });
  }

  std::optional<uint64_t> get_file_size(const Path& path) override {
    return ignore_missing_path(
        [&] { return access_contents(path, [&](const Path& file) { return base_.get_file_size(file); }); });
  }

  std::vector<std::string> list_directory(const Path& directory) override {
    return ignore_missing_path([&] {
      return access_contents(directory, [&](const Path& file) { return base_.list_directory(file); });
    });
  }

  void create_directory(const Path& directory) override {
    // create_durable_directory also passes the ancestors of a root.
    if (std::error_code error; !std::filesystem::is_directory(directory, error)) {
      access_entry(directory, [&](const Path& entry) { base_.create_directory(entry); });
    }
  }

  void rename_path(const Path& source, const Path& target) override {
    access_entry(source, [&](const Path& source_entry) {
      access_entry(target, [&](const Path& target_entry) { base_.rename_path(source_entry, target_entry); });
    });
  }

  bool link_file(const Path& source, const Path& target) override {
    return ignore_missing_path([&] {
      return access_entry(source, [&](const Path& source_entry) {
        return access_entry(
            target, [&](const Path& target_entry) { return base_.link_file(source_entry, target_entry); });
      });
    });
  }

  void remove_path(const Path& path) override {
    ignore_missing_path([&] {
      access_entry(path, [&](const Path& entry) { base_.remove_path(entry); });
      return true;
    });
  }

  void sync_directory(const Path& directory) override { base_.sync_directory(directory); }

 private:
  const std::vector<std::string> roots_;
  FileSystem& base_ = get_system_file_system();
};

}  // namespace

std::unique_ptr<FileSystem> make_confined_file_system(std::vector<std::string> roots) {
  return std::make_unique<ConfinedFileSystem>(std::move(roots));
}

}  // namespace halograph
