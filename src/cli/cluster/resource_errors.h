// Recognizes in a node's log that the host has run out of memory, threads, files or disk space.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace halograph {

// Up to 64 KiB of the log, from `offset` on.
std::string read_log_start(const std::filesystem::path& log_path, uint64_t offset);

// Throws kResourceExhausted, naming the resource and the remedy, if the log has such an error after `offset`.
// A node and its etcd member retry after one, so without this check only a timeout would show it.
void check_log_for_resource_error(const std::filesystem::path& log_path, uint64_t offset);

// Creates `directory`. Throws kInvalidArgument if its file system lacks an operation that etcd or the logs
// need, as a mount of an object store does.
void check_file_system_holds_cluster(const std::filesystem::path& directory);

}  // namespace halograph
