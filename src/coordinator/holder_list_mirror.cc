#include "coordinator/holder_list_mirror.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/coordinator_registry.h"
#include "common/files.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {
namespace {

// The file is the checksum of the serialized list, followed by that list.
Bytes encode_list(const proto::HolderList& list) {
  const Bytes payload = list.SerializeAsString();
  return compute_checksum(payload) + payload;
}

proto::HolderList read_list(const std::filesystem::path& path, const std::string& cluster_id) {
  if (!std::filesystem::exists(path)) {
    return {};
  }
  const Bytes contents = read_file(path);
  const size_t checksum_size = compute_checksum("").size();
  proto::HolderList list;
  if (contents.size() < checksum_size || !list.ParseFromString(contents.substr(checksum_size)) ||
      encode_list(list) != contents) {
    spdlog::warn("ignoring {}, whose checksum is wrong", path.string());
    return {};
  }
  // A batch system may leave a directory to the next allocation.
  return list.cluster_id() == cluster_id ? list : proto::HolderList();
}

}  // namespace

HolderListMirror::HolderListMirror(const ClusterConfig& cluster, MetadataStore& store,
                                   BootstrapClaim& bootstrap_claim, const std::filesystem::path& directory)
    : store_(store),
      bootstrap_claim_(bootstrap_claim),
      registry_(cluster.registry),
      cluster_id_(cluster.cluster_id),
      path_(directory / "machine_list"),
      poll_interval_(convert_to_duration(std::min(cluster.failure_timeout_seconds / 10, 1.0))),
      list_(read_list(path_, cluster.cluster_id)),
      loop_(get_system_runtime(), "holder-list") {
  loop_.start_loop([this] { return update_copy(); });
}

proto::HolderList HolderListMirror::get_list() {
  const std::lock_guard lock(mutex_);
  return list_;
}

Instant HolderListMirror::update_copy() {
  proto::HolderList list;
  try {
    // Only a leader changes the list.
    if (store_.get_leadership()) {
      const proto::MetadataHeader header = read_metadata_header(store_);
      list = make_holder_list(cluster_id_, header);
      if (!list.header().has_confirmed_version()) {
        bootstrap_claim_.record_unformed_store(get_system_runtime().get_time());
      }
      registry_->update_table(parse_coordinator_table(header.coordinator_table()));
    }
  } catch (const Error& error) {
    spdlog::debug("cannot read the list of holders: {}", error.what());
  }
  if (list.header().has_confirmed_version()) {
    bootstrap_claim_.record_bootstrap();
  }
  const auto get_order = [](const proto::MetadataHeader& header) {
    return std::pair(get_version_key(header.version()), header.has_confirmed_version());
  };
  if (get_order(list.header()) > get_order(get_list().header()) ||
      (list.header().version().term() > 0 &&
       list.header().history_id() != get_list().header().history_id())) {
    write_file_atomically(path_, encode_list(list));
    const std::lock_guard lock(mutex_);
    list_ = std::move(list);
  }
  return get_system_runtime().get_time() + poll_interval_;
}

}  // namespace halograph
