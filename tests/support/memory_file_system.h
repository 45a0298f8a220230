// A FileSystem in memory that can lose power, fill up and fail syncs.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>

#include "checkpoint/file_system.h"

namespace halograph {

// Thread-safe; no method blocks. Relative and absolute paths share one root.
class MemoryFileSystem : public FileSystem {
 public:
  // Keeps only synced contents under synced names.
  void lose_power() {
    const std::lock_guard lock(mutex_);
    root_ = copy_node(*root_, /*is_durable_only=*/true);
  }

  // Replaces the contents with a copy of those of `source`, as restoring a backup does.
  void copy_from(MemoryFileSystem& source) {
    const std::scoped_lock lock(mutex_, source.mutex_);
    root_ = copy_node(*source.root_, /*is_durable_only=*/false);
  }

  void set_capacity(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    capacity_bytes_ = byte_count;
  }

  std::filesystem::space_info get_space(const std::filesystem::path& /*path*/) override {
    const std::lock_guard lock(mutex_);
    const uint64_t free_bytes = capacity_bytes_ - std::min<uint64_t>(capacity_bytes_, count_bytes(*root_));
    return {capacity_bytes_, free_bytes, free_bytes};
  }

  // A failed file sync also drops the unsynced bytes, as Linux may.
  void set_sync_failures(bool fails_file_syncs, bool fails_directory_syncs) {
    const std::lock_guard lock(mutex_);
    fails_file_syncs_ = fails_file_syncs;
    fails_directory_syncs_ = fails_directory_syncs;
  }

  // Changes a file behind its owner's back.
  void overwrite_file(const std::filesystem::path& path, const Bytes& contents) {
    const std::lock_guard lock(mutex_);
    Node& file = get_node(path, /*is_directory=*/false);
    file.contents = file.durable_contents = contents;
  }

  // What the file would hold after lose_power, if it would exist.
  std::optional<Bytes> read_durable_file(const std::filesystem::path& path) {
    const std::lock_guard lock(mutex_);
    const Node* node = find_node(path, &Node::durable_entries);
    return node != nullptr ? std::optional(node->durable_contents) : std::nullopt;
  }

  uint64_t get_used_byte_count() {
    const std::lock_guard lock(mutex_);
    return count_bytes(*root_);
  }

  std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) override {
    const std::lock_guard lock(mutex_);
    auto file = std::make_shared<Node>();
    get_parent(path).entries[path.filename()] = file;
    return std::make_unique<MemoryFile>(*this, file);
  }

  Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override {
    const std::lock_guard lock(mutex_);
    const Bytes& contents = get_node(path, /*is_directory=*/false).contents;
    if (offset > contents.size() || byte_count > contents.size() - offset) {
      throw_error(ErrorCode::kCorruption, "{} is truncated", path.native());
    }
    return contents.substr(offset, byte_count);
  }

  std::optional<uint64_t> get_file_size(const std::filesystem::path& path) override {
    const std::lock_guard lock(mutex_);
    const Node* node = find_node(path);
    return node != nullptr && !node->is_directory ? std::optional(node->contents.size()) : std::nullopt;
  }

  std::vector<std::string> list_directory(const std::filesystem::path& directory) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    if (const Node* node = find_node(directory)) {
      for (const auto& [name, entry] : node->entries) {
        names.push_back(name);
      }
    }
    return names;
  }

  void create_directory(const std::filesystem::path& directory) override {
    const std::lock_guard lock(mutex_);
    if (find_node(directory) == nullptr) {
      get_parent(directory).entries[directory.filename()] =
          std::make_shared<Node>(Node{.is_directory = true});
    }
  }

  void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) override {
    const std::lock_guard lock(mutex_);
    Node& target_parent = get_parent(target);
    if (find_node(source) == nullptr) {
      throw_error(ErrorCode::kNotFound, "rename {}: No such file or directory", source.native());
    }
    if (const Node* replaced = find_node(target); replaced != nullptr && !replaced->entries.empty()) {
      throw_error(ErrorCode::kIo, "rename to {}: Directory not empty", target.native());
    }
    const auto node = get_parent(source).entries.extract(source.filename()).mapped();
    target_parent.entries[target.filename()] = node;
  }

  bool link_file(const std::filesystem::path& source, const std::filesystem::path& target) override {
    const std::lock_guard lock(mutex_);
    return find_node(source) != nullptr &&
           get_parent(target)
               .entries.emplace(target.filename(), get_parent(source).entries.at(source.filename()))
               .second;
  }

  void remove_path(const std::filesystem::path& path) override {
    const std::lock_guard lock(mutex_);
    if (Node* parent = find_node(path.parent_path())) {
      parent->entries.erase(path.filename());
    }
  }

  void sync_directory(const std::filesystem::path& directory) override {
    const std::lock_guard lock(mutex_);
    Node& node = get_node(directory, /*is_directory=*/true);
    if (fails_directory_syncs_) {
      throw_error(ErrorCode::kIo, "fsync {}: Input/output error", directory.native());
    }
    node.durable_entries = node.entries;
  }

 private:
  struct Node {
    bool is_directory = false;
    Bytes contents;
    Bytes durable_contents;
    std::map<std::string, std::shared_ptr<Node>> entries;
    std::map<std::string, std::shared_ptr<Node>> durable_entries;
  };

  class MemoryFile final : public WritableFile {
   public:
    MemoryFile(MemoryFileSystem& owner, std::shared_ptr<Node> node) : owner_(owner), node_(std::move(node)) {}

    void append_bytes(ByteView bytes) override {
      const std::lock_guard lock(owner_.mutex_);
      if (count_bytes(*owner_.root_) + bytes.size() > owner_.capacity_bytes_) {
        throw_error(ErrorCode::kResourceExhausted, "write: No space left on device");
      }
      node_->contents.append(bytes);
    }

    void sync_to_disk() override {
      const std::lock_guard lock(owner_.mutex_);
      if (owner_.fails_file_syncs_) {
        node_->contents = node_->durable_contents;
        throw_error(ErrorCode::kIo, "fsync: Input/output error");
      }
      node_->durable_contents = node_->contents;
    }

   private:
    MemoryFileSystem& owner_;
    std::shared_ptr<Node> node_;
  };

  static std::shared_ptr<Node> copy_node(const Node& source, bool is_durable_only) {
    auto node = std::make_shared<Node>(Node{.is_directory = source.is_directory});
    node->contents = node->durable_contents = is_durable_only ? source.durable_contents : source.contents;
    for (const auto& [name, entry] : is_durable_only ? source.durable_entries : source.entries) {
      node->entries[name] = copy_node(*entry, is_durable_only);
    }
    node->durable_entries = node->entries;
    return node;
  }

  static uint64_t count_bytes(const Node& node) {
    uint64_t byte_count = node.contents.size();
    for (const auto& [name, entry] : node.entries) {
      byte_count += count_bytes(*entry);
    }
    return byte_count;
  }

  Node* find_node(const std::filesystem::path& path,
                  decltype(Node::entries) Node::* entries = &Node::entries) const {
    Node* node = root_.get();
    for (const std::filesystem::path& component : path.relative_path()) {
      if (!component.empty() && component != ".") {
        const auto entry = (node->*entries).find(component);
        if (entry == (node->*entries).end()) {
          return nullptr;
        }
        node = entry->second.get();
      }
    }
    return node;
  }

  Node& get_node(const std::filesystem::path& path, bool is_directory) const {
    Node* node = find_node(path);
    if (node == nullptr || node->is_directory != is_directory) {
      throw_error(ErrorCode::kNotFound, "open {}: No such file or directory", path.native());
    }
    return *node;
  }

  Node& get_parent(const std::filesystem::path& path) const {
    return get_node(path.parent_path(), /*is_directory=*/true);
  }

  std::mutex mutex_;
  std::shared_ptr<Node> root_ = std::make_shared<Node>(Node{.is_directory = true});
  uint64_t capacity_bytes_ = std::numeric_limits<uint64_t>::max();
  bool fails_file_syncs_ = false;
  bool fails_directory_syncs_ = false;
};

}  // namespace halograph
